//! The units for systemd.

/// A node can't tell a wrong address or key from one that is only refused just after a boot.
#[test]
fn a_unit_starts_its_program_again_after_any_failure() {
    for unit in [
        include_str!("../../../deploy/systemd/decant.service"),
        include_str!("../../../deploy/systemd/decant-forward.service"),
    ] {
        let value = |key: &str| unit.lines().find_map(|it| it.strip_prefix(key)?.strip_prefix('='));
        assert_eq!(value("Restart"), Some("on-failure"));
        assert_eq!(value("StartLimitIntervalSec"), Some("0"));
        assert_eq!(value("RestartPreventExitStatus"), None);
    }
}
