//! Recoveries of a chain of 0.3.0 that has not migrated.

use super::Fixture;
use crate::common::{create_command, run_command};

#[test]
fn recovery_does_not_ignore_an_index_of_0_3_0() {
    let fixture = Fixture::unpack("0.3.0");
    let arguments = "recover inspect --deployment chain --no-archive";
    let output = create_command(fixture.directory(), arguments)
        .output()
        .unwrap();
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && error.contains("is an index of release 0.3.0"),
        "{error}"
    );
    run_command(fixture.directory(), &format!("{arguments} --no-indexer"));
}

/// Expected failures for the README's known issues.
mod known_issues {
    use super::*;

    /// runbooks-1: `recover` refuses such an index, and so cannot list the payments that only it has.
    #[test]
    #[should_panic(expected = "is an index of release 0.3.0")]
    fn index_of_0_3_0_is_a_source_of_a_recovery() {
        let fixture = Fixture::unpack("0.3.0");
        let arguments = "recover inspect --deployment chain --no-archive";
        let output = create_command(fixture.directory(), arguments)
            .output()
            .unwrap();
        drop(fixture);
        assert!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&output.stderr)
        );
        assert!(String::from_utf8_lossy(&output.stdout).contains("indexer-0/data"));
    }
}
