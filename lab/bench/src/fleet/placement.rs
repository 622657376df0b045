//! With copies: the hosts' machines, their groups, and the name that gives each program its home.

use super::{RECORD_OVERHEAD, Setup};
use crate::site::Site;
use crate::workload::Workload;
use tallyguard_protocol::group::{Copies, GroupZone, StoreFloors, StoreGroup};
use tallyguard_protocol::token::Machine;

const LEAST_SPACE: u64 = 1 << 30;

/// By host. With one copy there are none, since each thread enrols its own.
pub fn enrol_hosts(workload: &Workload, site: &Site) -> Vec<Machine> {
    let count = if workload.has_copies() { workload.fleet.hosts } else { 0 };
    (0..count).map(|_| site.enrol()).collect()
}

impl Setup<'_> {
    pub fn has_host(&self, host: usize) -> bool {
        self.part.has_host(self.plan.workload.group_of(host))
    }

    pub fn copies_of(&self, program: usize) -> Option<Copies> {
        let workload = Some(&self.plan.workload).filter(|it| it.has_copies())?;
        let number = workload.group_of(workload.host_of(program));
        let zones = std::array::from_fn(|zone| {
            let hosts = workload.hosts_of_group(number).filter(|&it| workload.zone_of(it) == zone);
            let machines = hosts.map(|host| self.machines[host].key.public()).collect();
            GroupZone { name: zone.to_string(), machines }
        });
        let record = (workload.fleet.value_bytes[1] + RECORD_OVERHEAD) as u64;
        let space = LEAST_SPACE.max(4 * u64::from(workload.fleet.keys_per_volume) * record);
        let group = StoreGroup { number: number as u32, zones };
        Some(Copies { group, space, store_floors: StoreFloors::default() })
    }

    /// A volume's homes follow from its name. So this tries names until the program's host is one.
    pub fn volume_of(&self, program: usize) -> String {
        let name = crate::volume_name(self.run, program);
        let Some(Copies { group, .. }) = self.copies_of(program) else { return name };
        let machine = self.machines[self.plan.workload.host_of(program)].key.public();
        let mut names = (0..).map(|attempt| format!("{name}-{attempt}"));
        let is_at_home = |name: &String| {
            let manifest = self.site.unsigned_manifest(name, self.cell_of(program));
            group.is_home(manifest.volume_id().expect("it is a program's"), machine)
        };
        names.find(is_at_home).expect("every other name will do")
    }
}
