//! Groups, and who can open a link to a store.

use proptest::prelude::*;
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::group::{
    BadGroup, GroupId, RecoveredHeadWord, SignedGroup, StoreFloors, StoreGroup, ZoneIndex,
    vouching_pairs,
};
use tallyguard_protocol::ids::{PublicKey, VolumeId};
use tallyguard_protocol::limits::Limits;
use tallyguard_protocol::manifest::{Manifest, Role};
use tallyguard_protocol::signed::Untrusted;
use tallyguard_protocol::store_link::{LinkError, LinkPeer, MAX_VISITORS_MESSAGE, StoreLink};
use tallyguard_protocol::store_settings::StoreAddresses;
use tallyguard_protocol::testbed::{PaperCell, Testbed};
use tallyguard_protocol::token::Credentials;

struct Fleet {
    bed: Testbed,
    cell: PaperCell,
    group: StoreGroup,
}

impl Fleet {
    fn new() -> Self {
        let bed = Testbed::with_nonce(1, 1);
        Self { cell: bed.paper_cell(), group: bed.group(1, &[0, 1, 2]), bed }
    }

    fn key(&self, machine: u64) -> PublicKey {
        self.bed.machine(machine).key.public()
    }

    fn store(&self, machine: u64) -> Credentials {
        self.bed.launch_store(&self.cell.charter, machine)
    }

    fn program(&self, machine: u64) -> Credentials {
        self.bed.launch_with_copies(&self.cell.charter, machine, "volume", &self.group)
    }

    fn manifest(&self) -> Manifest {
        self.program(0).identity().manifest.clone()
    }
}

/// Passes bytes both ways until there are none, and returns how each end fared.
fn pump(near: &mut StoreLink, far: &mut StoreLink) -> [Result<(), LinkError>; 2] {
    for _ in 0..3 {
        far.receive(&near.take_output()).ok();
        near.receive(&far.take_output()).ok();
    }
    [near.receive(&[]), far.receive(&[])]
}

fn meet(dialler: &Credentials, store: &Credentials) -> [Result<(), LinkError>; 2] {
    pump(&mut StoreLink::dial(dialler, store.identity().machine), &mut StoreLink::accept(store))
}

#[test]
fn a_program_and_a_store_learn_who_the_other_is() {
    let fleet = Fleet::new();
    let (program, store) = (fleet.program(1), fleet.store(2));
    let (mut near, mut far) = (StoreLink::dial(&program, fleet.key(2)), StoreLink::accept(&store));
    near.send(b"early");
    assert_eq!(pump(&mut near, &mut far), [Ok(()), Ok(())]);

    let Some(LinkPeer::Store(seen)) = near.peer() else { panic!("no store") };
    assert_eq!((seen.machine, seen.launch), (fleet.key(2), store.identity().key.owner_id()));
    let Some(LinkPeer::Program(seen)) = far.peer() else { panic!("no program") };
    assert_eq!((seen.zone.get(), seen.launch), (1, program.identity().key.owner_id()));
    assert_eq!(Some(&seen.volume), CopiedVolume::of_launch(&program).as_ref());
    assert_eq!(far.next_message().unwrap(), b"early");
}

#[test]
fn a_link_needs_both_machines_in_the_group() {
    let fleet = Fleet::new();
    for (program, store, outsider) in [(7, 0, "program"), (0, 7, "store")] {
        let (program, store) = (fleet.program(program), fleet.store(store));
        let why = Untrusted::OutsideGroup(outsider);
        assert_eq!(meet(&program, &store)[0], Err(why.clone().into()));
        assert_eq!(LinkPeer::attest(&program.token, &store), Err(why));
    }
}

#[test]
fn nothing_but_the_dialled_machines_store_passes_for_it() {
    let (fleet, stranger) = (Fleet::new(), Testbed::with_nonce(1, 2));
    let borrowed = Credentials { token: fleet.store(0).token, ..fleet.store(0) };
    let impostors = [
        (fleet.store(1), LinkError::OtherMachine(fleet.key(1))),
        (fleet.program(0), Untrusted::Role("a store").into()),
        (borrowed, Untrusted::BorrowedToken.into()),
        (
            stranger.launch_store(&stranger.paper_cell().charter, 0),
            Untrusted::ForeignAuthority.into(),
        ),
    ];
    for (impostor, expected) in impostors {
        for mut near in [
            StoreLink::dial(&fleet.program(1), fleet.key(0)),
            StoreLink::dial(&fleet.store(2), fleet.key(0)),
            StoreLink::visit(&fleet.bed.authority, fleet.key(0)),
        ] {
            let mut far = StoreLink::accept(&impostor);
            near.send(b"secret");
            assert_eq!(pump(&mut near, &mut far)[0], Err(expected.clone()));
            assert_eq!((near.peer(), far.next_message()), (None, None));
        }
    }
}

#[test]
fn a_store_takes_no_node_no_program_with_one_copy_and_no_borrowed_token() {
    let fleet = Fleet::new();
    let one_copy = fleet.bed.launch_program(&fleet.cell.charter, "volume");
    let other_role = Err(Untrusted::Role("a program with copies").into());
    assert_eq!(meet(&one_copy, &fleet.store(0))[1], other_role);
    assert_eq!(meet(&fleet.cell.nodes[0], &fleet.store(0))[1], other_role);
    let borrowed = Credentials { token: fleet.program(0).token, ..fleet.program(0) };
    assert_eq!(meet(&borrowed, &fleet.store(0))[1], Err(Untrusted::BorrowedToken.into()));
}

#[test]
fn a_program_believes_no_store_below_its_floors() {
    let fleet = Fleet::new();
    for (security_version, signer_serial, is_believed) in
        [(1, 1, true), (2, 1, false), (1, 2, false)]
    {
        let mut manifest = fleet.manifest();
        let Role::ProgramWithCopies(.., copies) = &mut manifest.role else { panic!("no copies") };
        copies.store_floors = StoreFloors { security_version, signer_serial };
        let [dialled, _] = meet(&fleet.bed.launch(0, manifest), &fleet.store(1));
        assert_eq!(dialled.err(), (!is_believed).then_some(Untrusted::RetiredStore.into()));
    }
}

#[test]
fn a_store_has_no_link_with_a_launch_below_its_signer_floor() {
    let fleet = Fleet::new();
    let store = fleet.store(0);
    for (floor, outcome) in [(1, Ok(())), (2, Err(Untrusted::RetiredSigner.into()))] {
        for caller in [fleet.program(1), fleet.store(1)] {
            let mut far = StoreLink::accept(&store).with_signer_floor(floor);
            assert_eq!(pump(&mut StoreLink::dial(&caller, fleet.key(0)), &mut far)[1], outcome);
        }
        let mut near = StoreLink::dial(&store, fleet.key(1)).with_signer_floor(floor);
        assert_eq!(pump(&mut near, &mut StoreLink::accept(&fleet.store(1)))[0], outcome);
    }
}

#[test]
fn a_recording_opens_no_link_and_no_message_arrives_twice() {
    let fleet = Fleet::new();
    let store = fleet.store(0);
    let mut near = StoreLink::dial(&fleet.program(1), fleet.key(0));
    let mut far = StoreLink::accept(&store);
    let first = near.take_output();
    far.receive(&first).unwrap();
    near.receive(&far.take_output()).unwrap();
    let third = near.take_output();
    far.receive(&third).unwrap();
    assert!(StoreLink::accept(&store).receive(&[first, third].concat()).is_err());

    near.send(b"once");
    let sealed = near.take_output();
    far.receive(&sealed).unwrap();
    assert_eq!(far.receive(&sealed), Err(LinkError::Unreadable));
}

#[test]
fn a_visitor_may_send_only_short_messages() {
    let fleet = Fleet::new();
    let mut near = StoreLink::visit(&fleet.bed.authority, fleet.key(0));
    let mut far = StoreLink::accept(&fleet.store(0));
    near.send(&vec![0; MAX_VISITORS_MESSAGE]);
    assert_eq!(pump(&mut near, &mut far), [Ok(()), Ok(())]);
    assert_eq!(far.peer(), Some(&LinkPeer::Visitor));
    near.send(&vec![0; MAX_VISITORS_MESSAGE + 1]);
    assert!(matches!(pump(&mut near, &mut far)[1], Err(LinkError::Malformed(_))));
}

#[test]
fn a_limited_key_signs_neither_copies_nor_stores() {
    let fleet = Fleet::new();
    let limits = Limits { volume_prefixes: [String::new()].into(), ..Limits::default() };
    let signer = fleet.bed.limited_signer(limits);
    for manifest in [fleet.manifest(), fleet.store(0).identity().manifest.clone()] {
        let issued = fleet.bed.machine(0).issue(signer.sign(manifest), fleet.bed.secret());
        assert_eq!(issued.err(), Some(Untrusted::OutsideLimits("manifest")));
    }
}

#[test]
fn a_store_gets_nobodys_sealing_key_and_copies_leave_a_volumes_key_as_it_was() {
    let fleet = Fleet::new();
    let key = |launch: &Credentials| *launch.sealing_key.expose();
    assert_ne!(key(&fleet.store(0)), key(&fleet.cell.nodes[0]));
    assert_ne!(key(&fleet.store(0)), key(&fleet.store(0)));
    let one_copy = fleet.bed.launch_program(&fleet.cell.charter, "volume");
    assert_eq!(key(&fleet.program(0)), key(&one_copy));
}

#[test]
fn no_platform_launches_an_unsound_group() {
    let fleet = Fleet::new();
    type Spoil = fn(&mut StoreGroup);
    let spoils: [(Spoil, _); 3] = [
        (|it| it.zones[0].machines.clear(), BadGroup::MachineCount),
        (|it| it.zones[0].machines = it.zones[1].machines.clone(), BadGroup::RepeatedMachine),
        (|it| it.zones[0].name = it.zones[1].name.clone(), BadGroup::ZoneNames),
    ];
    for (spoil, why) in spoils {
        let mut group = fleet.group.clone();
        spoil(&mut group);
        let signed = fleet.bed.signer.sign(Testbed::with_copies(fleet.manifest(), group, 1));
        assert_eq!(CopiedVolume::verify(&signed, &fleet.bed.authority), Err(why.into()));
        assert_eq!(fleet.bed.machine(0).issue(signed, fleet.bed.secret()).err(), Some(why.into()));
    }
}

#[test]
fn only_the_same_stores_or_a_later_group_replace_a_heads_group() {
    let bed = Testbed::new(1);
    let (old, new) = (bed.group(1, &[0, 1, 2]), bed.group(2, &[0, 1, 5]));
    let signed = |id: GroupId, signer_floor| SignedGroup { id, signer_floor };
    let replaces = |launch, head| signed(launch, 0).may_replace(Some(head));
    assert!(replaces(new.id(1), old.id(1)) && !replaces(old.id(1), new.id(1)));
    assert!(!replaces(old.id(2), new.id(1)) && !replaces(new.id(1), old.id(2)));
    assert!(replaces(old.id(1), old.id(2)) && signed(old.id(1), 0).may_replace(None));

    let twin = bed.group(2, &[3, 1, 2]);
    assert!(!replaces(twin.id(1), new.id(1)) && !replaces(new.id(1), twin.id(1)));
    let retires = |serial, floor| signed(old.id(serial), floor).may_replace(Some(new.id(1)));
    assert!(retires(2, 2) && !retires(2, 1) && !retires(1, u32::MAX));
}

#[test]
fn homes_are_spread_and_replacing_a_machine_leaves_the_other_zones_alone() {
    let bed = Testbed::new(1);
    let (before, after) = (bed.group(1, &[0, 1, 2, 3, 4, 5]), bed.group(2, &[6, 1, 2, 3, 4, 5]));
    let volumes = Vec::from_iter((0..200).map(|number| VolumeId([number; 16])));
    for (_, machine) in before.machines() {
        let kept = volumes.iter().filter(|&&it| before.is_home(it, machine)).count();
        assert!((70..130).contains(&kept), "{kept}");
    }
    for volume in volumes {
        assert_eq!(before.homes(volume)[1..], after.homes(volume)[1..]);
        assert!(before.spares(volume).iter().all(|it| !before.is_home(volume, it.unwrap())));
    }
}

#[test]
fn addresses_survive_their_text() {
    let entries = [(1, "127.0.0.1:7"), (2, "[::1]:8")];
    let entries = entries.map(|(key, address)| (PublicKey([key; 32]), address.parse().unwrap()));
    let addresses = StoreAddresses(entries.into());
    assert_eq!(addresses.to_string().parse(), Ok(addresses));
    assert_eq!("".parse(), Ok(StoreAddresses::default()));
    assert!("host-1=127.0.0.1:7".parse::<StoreAddresses>().is_err());
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, ..crate::seeded() })]

    #[test]
    fn messages_arrive_whole_however_the_stream_is_cut(
        lengths in prop::collection::vec(prop_oneof![0..9_usize, 65_510..65_525_usize, 0..200_000_usize], 0..6),
        cut in 1..100_000_usize,
    ) {
        let fleet = Fleet::new();
        let mut near = StoreLink::dial(&fleet.store(1), fleet.key(0));
        let mut far = StoreLink::accept(&fleet.store(0));
        prop_assert_eq!(pump(&mut near, &mut far), [Ok(()), Ok(())]);
        let messages = Vec::from_iter(lengths.iter().map(|&n| Vec::from_iter((0..n).map(|at| (at % 251) as u8))));
        messages.iter().for_each(|message| near.send(message));
        near.take_output().chunks(cut).for_each(|piece| far.receive(piece).unwrap());
        prop_assert_eq!(Vec::from_iter(std::iter::from_fn(|| far.next_message())), messages);
    }
}

/// A later group has a seventh store in zone `drained`. Any members answer, and any of their hosts have missed the drain.
#[test]
fn old_exports_hide_no_later_groups_loss_and_stop_no_boot_that_hears_every_store() {
    let sets = || (0..64_u32).map(|bits| move |store: usize| bits >> store & 1 == 1);
    for (drained, is_content) in (0..3).flat_map(|zone| sets().map(move |it| (zone, it))) {
        let zone_of = |store| if store == 6 { drained } else { store % 3 };
        let may_have_proof = |zone| (0..7).any(|it| zone_of(it) == zone && !is_content(it));
        for is_old in sets() {
            let word = |store: usize| RecoveredHeadWord {
                zone: ZoneIndex::ALL[store % 3],
                is_content: is_content(store),
                changed_zones: std::array::from_fn(|zone| zone == drained && !is_old(store)),
                is_export_old: is_old(store),
            };
            let boots = vouching_pairs(&Vec::from_iter((0..6).map(word))).next().is_some();
            assert!(!(boots && (0..3).filter(|it| may_have_proof(*it)).count() >= 2));
            assert!(boots || !(0..6).all(is_content));
        }
    }
}
