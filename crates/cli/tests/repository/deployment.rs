//! What the units and the runbooks must provide for, where no rehearsal would notice.

use crate::{read, root};

#[test]
#[should_panic = "runs one image for every volume"]
fn known_issue_the_units_can_run_another_program_for_each_volume() {
    for name in ["tallyguard-program@.service", "tallyguard-standby@.service"] {
        let unit = read(&root().join("deploy/systemd").join(name));
        let command = unit.lines().find(|line| line.starts_with("ExecStart=")).unwrap();
        let image = command.split(' ').skip_while(|word| *word != "run").nth(1).unwrap();
        assert!(
            image.contains("%i") || image.contains('$'),
            "{name} runs one image for every volume"
        );
    }
}

fn runbook(page: &str, heading: &str) -> String {
    let text = read(&root().join("docs/operate").join(page));
    text.split("\n## ").find(|it| it.lines().next() == Some(heading)).unwrap().into()
}

#[test]
#[should_panic = "says nothing of mounted programs"]
fn known_issue_the_runbooks_that_replace_a_hosts_binary_provide_for_its_mounted_programs() {
    for (page, heading) in
        [("copies.md", "Upgrade the stores"), ("runbooks.md", "Upgrade the platforms")]
    {
        let text = runbook(page, heading);
        let provides = text.contains("mounted") || text.contains("unmodified");
        assert!(provides, "{heading:?} says nothing of mounted programs");
    }
}

#[test]
#[should_panic = "it says nothing of load balancers"]
fn known_issue_the_runbook_that_replaces_a_host_provides_for_load_balancers() {
    let text = runbook("copies.md", "Replace or drain a host");
    assert!(text.contains("balancer"), "it says nothing of load balancers");
}
