//! Which cores take a disk's interrupts. A busy thread there falls behind by hundreds of
//! milliseconds while the nodes sync, and its calls' waits then say nothing about the mesh.

use rustix::fs::{major, minor};
use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Those that have taken a hundredth or more of the interrupts of the device that holds `folder`.
/// There are none if it is in memory, or on a layer above its devices.
pub fn cores_of_disk(folder: &Path) -> io::Result<Vec<usize>> {
    let device = fs::metadata(folder)?.dev();
    Ok(cores_of(Path::new("/sys"), &format!("{}:{}", major(device), minor(device))))
}

fn cores_of(sys: &Path, device: &str) -> Vec<usize> {
    let Ok(disk) = sys.join("dev/block").join(device).canonicalize() else { return Vec::new() };
    let lines = disk.ancestors().find_map(|parent| fs::read_dir(parent.join("msi_irqs")).ok());
    let mut taken = BTreeMap::<usize, u64>::new();
    for line in lines.into_iter().flatten().flatten() {
        let counts = sys.join("kernel/irq").join(line.file_name()).join("per_cpu_count");
        for (core, count) in fs::read_to_string(counts).unwrap_or_default().split(',').enumerate() {
            *taken.entry(core).or_default() += count.trim().parse().unwrap_or(0);
        }
    }
    let all: u64 = taken.values().sum();
    taken.into_iter().filter(|&(_, count)| count > all / 100).map(|(core, _)| core).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partition_leads_to_the_cores_that_its_device_keeps_busy() {
        let sys = tempfile::tempdir().unwrap();
        let at = |path: &str| sys.path().join(path);
        for folder in ["devices/pci/block/vda/vda1", "devices/pci/msi_irqs", "dev/block"] {
            fs::create_dir_all(at(folder)).unwrap();
        }
        std::os::unix::fs::symlink(at("devices/pci/block/vda/vda1"), at("dev/block/254:1"))
            .unwrap();
        for (line, counts) in [(35, "2,0,0,0\n"), (36, "0,0,0,9000\n"), (37, "0,9000,0,0\n")] {
            fs::create_dir_all(at(&format!("kernel/irq/{line}"))).unwrap();
            fs::write(at(&format!("kernel/irq/{line}/per_cpu_count")), counts).unwrap();
        }
        for line in ["35", "36"] {
            fs::write(at("devices/pci/msi_irqs").join(line), "msix").unwrap();
        }
        assert_eq!(cores_of(sys.path(), "254:1"), [3]);
        assert_eq!(cores_of(sys.path(), "0:25"), [0; 0]);
    }
}
