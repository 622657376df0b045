//! When spares stand in, and when they do not. The waits are in simulated time.

use super::*;

/// Six hosts, and an owner with no standby on the first zone's home.
fn holds_with_spares(script: fn(&mut CopiesWorld, usize) -> Checked) {
    let plan = |rng: &mut SeededRng| {
        let plan = well(rng);
        let (hop, sync) = (plan.hop.min(ms(1)), plan.sync.min(ms(1)));
        CopiesPlan { hosts: 6, has_standbys: false, has_real_periods: true, hop, sync, ..plan }
    };
    for seed in FEW_SEEDS {
        let (_, outcome) = run_with(seed, plan, |world| {
            let owner = world.write_alone(world.homes()[0])?;
            script(world, owner).and_then(|()| world.check_history())
        });
        assert_eq!(outcome, Ok(()), "seed {seed}");
    }
}

fn spare_of(home: usize) -> usize {
    (home + 3) % 6
}

impl CopiesWorld {
    /// From now on, the disk ends its jobs only every 400 ms.
    fn slow_down(&mut self, host: usize) {
        let until = self.now + ms(400);
        self.stores.stall_disk(host, until);
        self.at(until + Duration::from_micros(1), move |world| world.slow_down(host));
    }

    /// Writes a few times a second. Returns the longest wait.
    fn write_for(&mut self, owner: usize, time: Duration) -> Checked<Duration> {
        let (end, mut longest) = (self.now + time, Duration::ZERO);
        while self.now < end {
            let began = self.now;
            self.write(owner)?;
            longest = longest.max(self.now - began);
            let pause = self.rng.up_to(ms(300));
            self.run_for(pause)?;
        }
        Ok(longest)
    }

    fn expect_writes_within(&mut self, owner: usize, bound: Duration) -> Checked {
        let longest = self.write_for(owner, ms(3000))?;
        if longest <= bound { Ok(()) } else { Err(format!("a write waited {longest:?}")) }
    }

    fn expect_spares(&self, of_homes: &[usize]) -> Checked {
        let has_one = |home: &usize| {
            self.stores.core(spare_of(*home)).is_some_and(|it| it.census().reserved > 0)
        };
        let found = Vec::from_iter(self.homes().into_iter().filter(has_one));
        if found == of_homes { Ok(()) } else { Err(format!("{found:?} have spares")) }
    }
}

#[test]
fn no_write_waits_for_a_disk_that_turns_slow_beside_a_lost_zone() {
    holds_with_spares(|world, owner| {
        let [_, slow, lost] = world.homes();
        world.lose_the_zone_of(lost);
        world.write_for(owner, ms(3000))?;
        world.slow_down(slow);
        world.expect_writes_within(owner, ms(25))
    });
}

#[test]
fn nor_for_a_slow_disk_beside_which_a_zone_is_lost() {
    holds_with_spares(|world, owner| {
        let [_, slow, lost] = world.homes();
        world.slow_down(slow);
        world.write_for(owner, ms(2000))?;
        world.expect_spares(&[slow])?;
        // By itself, the spare would leave after a minute.
        let links = world.links.len();
        world.write_for(owner, ms(65_000))?;
        world.expect_spares(&[slow])?;
        assert_eq!(world.links.len(), links, "the spare has tried to leave");
        world.lose_the_zone_of(lost);
        world.expect_writes_within(owner, ms(25))
    });
}

#[test]
fn two_faults_at_once_hold_up_a_write_only_until_the_spares_have_its_volume() {
    holds_with_spares(|world, owner| {
        let [_, slow, lost] = world.homes();
        world.lose_the_zone_of(lost);
        world.slow_down(slow);
        world.expect_writes_within(owner, ms(150))
    });
    holds_with_spares(|world, owner| {
        world.homes()[1..].iter().for_each(|&home| world.slow_down(home));
        world.expect_writes_within(owner, ms(150))
    });
}

#[test]
fn no_spare_is_called_while_every_disk_is_slow() {
    holds_with_spares(|world, owner| {
        (0..6).for_each(|host| world.slow_down(host));
        world.write_for(owner, ms(40_000))?;
        world.expect_spares(&[])
    });
}

#[test]
fn nor_for_a_hiccup_of_a_busy_disk() {
    holds_with_spares(|world, owner| {
        for write in 0..400 {
            if write == 200 {
                world.stores.stall_disk(world.homes()[1], world.now + ms(150));
            }
            world.write(owner)?;
        }
        world.run_for(ms(900))?;
        world.expect_spares(&[])
    });
}

#[test]
fn nor_soon_for_an_idle_volume() {
    holds_with_spares(|world, _| {
        world.run_for(ms(45_000))?;
        world.stop_store(world.homes()[1], world.now + ms(800));
        world.run_for(ms(3000))?;
        world.expect_spares(&[])
    });
}

#[test]
fn a_spare_leaves_an_idle_owner_whose_home_has_come_back_without_paying_its_last_receipt() {
    holds_with_spares(|world, owner| {
        let home = world.homes()[1];
        world.stop_store(home, world.now + ms(2000));
        world.write(owner)?;
        world.run_for(ms(1900))?;
        world.expect_spares(&[home])?;
        world.run_for(ms(65_000))?;
        (0..200).try_for_each(|_| world.expect_spares(&[]).and_then(|()| world.run_for(ms(250))))
    });
}
