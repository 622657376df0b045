//! A *pin* keeps the files of a head for a launch that has asked about it, so that a boot can read them while the
//! owner moves on. It only saves time: a boot that loses its files asks about the next head.

use super::Replica;
use std::collections::BTreeMap;
use tallyguard_layout::Needs;
use tallyguard_protocol::ids::PublicKey;

impl Replica {
    /// Pins have only the room that the volume leaves of its space, and half of the slack. The machine whose pins
    /// keep the most loses them first, so one that launches boots without end evicts no other's.
    pub(super) fn drop_pins_that_lack_room(&mut self) {
        if self.launches.values().all(|it| it.pin.is_none()) {
            return;
        }
        let limit = self.granted.saturating_add(self.granted / 16);
        let taken = self.bytes() + self.awaited_bytes();
        if taken <= limit {
            return;
        }
        let others = taken - self.kept_by(self.pins().map(|it| it.1));
        while others + self.kept_by(self.pins().map(|it| it.1)) > limit {
            let of_machine = |machine| self.pins().filter(move |it| it.0 == machine).map(|it| it.1);
            let greed = |(&link, caller): (_, &super::LinkedLaunch)| {
                let own = self.kept_by([&caller.pin.as_ref()?.0].into_iter());
                (own > 0).then(|| (self.kept_by(of_machine(caller.machine)), own, link))
            };
            let Some((.., link)) = self.launches.iter().filter_map(greed).max() else { return };
            self.launches.get_mut(&link).expect("it was just seen").pin = None;
        }
    }

    fn pins(&self) -> impl Iterator<Item = (PublicKey, &Needs)> {
        self.launches.values().filter_map(|it| Some((it.machine, &it.pin.as_ref()?.0)))
    }

    /// What the files take that would be deleted but for these pins.
    fn kept_by<'a>(&self, pins: impl Iterator<Item = &'a Needs>) -> u64 {
        let dead = pins.flat_map(Needs::files).filter(|it| self.is_dead(it.file));
        let kept = dead.filter_map(|it| Some((it.file, self.files.get(it.file)?.length)));
        BTreeMap::from_iter(kept).values().sum()
    }

    /// What the store has yet to fetch for the head.
    fn awaited_bytes(&self) -> u64 {
        let needs = self.verified.iter().filter(|_| !self.is_whole).flat_map(|it| it.0.files());
        needs.filter(|it| self.files.get(it.file).is_none()).map(|it| it.length).sum()
    }
}
