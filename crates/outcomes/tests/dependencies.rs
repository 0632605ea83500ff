//! The crates that decide know nothing of HTTP servers or the REST API.

use std::process::Command;

const PROTOCOL_CRATES: [&str; 3] = ["control-protocol", "log-protocol", "pg-diff"];
const FORBIDDEN_CRATES: [&str; 3] = ["api", "axum", "axum-core"];

#[test]
fn protocol_crates_depend_on_neither_axum_nor_the_rest_api() {
    for name in PROTOCOL_CRATES {
        let output = Command::new(env!("CARGO"))
            .args([
                "tree",
                "--frozen",
                "--edges=normal",
                "--prefix=none",
                "--package",
                name,
            ])
            .current_dir(env!("CARGO_MANIFEST_DIR"))
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
        let tree = String::from_utf8(output.stdout).unwrap();
        let dependencies = Vec::from_iter(tree.lines().filter_map(|line| line.split(' ').next()));
        assert!(dependencies.contains(&"types"), "{tree}");
        for forbidden in FORBIDDEN_CRATES {
            assert!(
                !dependencies.contains(&forbidden),
                "see `cargo tree --edges=normal --package {name} --invert {forbidden}`"
            );
        }
    }
}
