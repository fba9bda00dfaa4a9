//! `nuhaven verify`.

use std::fs;

use serde_json::json;

use crate::support::{Testnet, select_node};

#[test]
fn records_verify_across_a_key_rotation_and_altered_ones_do_not() {
    let testnet = Testnet::start(5);
    let run_command = |arguments: &str| testnet.spawn_command(arguments).expect_success();
    let old_id = testnet.publish_message(0, b"signed with the old key");
    testnet.wait_for_deliveries(1, 1);
    testnet.kill_node(0);
    let key = run_command("init --json --dir new").read_fields("public_key").remove(0);
    run_command(&format!("roster rotate testnet/roster.bin --name node-0000 --public-key {key}"));
    run_command("roster sign testnet/roster.bin --key testnet/testnet-authority.key");
    testnet.spawn_client(1, "roster apply testnet/roster.bin").expect_success();
    let config = nuhaven_node::Config::load(&testnet.nodes[0].config).unwrap();
    fs::rename(testnet.resolve_path("new/node.key"), config.key_file).unwrap();
    fs::write(config.roster_file, fs::read(testnet.resolve_path("testnet/roster.bin")).unwrap()).unwrap();
    let _node = testnet.spawn_client(0, "run");
    let ids = [old_id, testnet.publish_message(0, b"signed with the new key")];

    let subscriber = testnet.spawn_client(1, "subscribe --json --header --limit 2").expect_success();
    fs::write(
        testnet.resolve_path("records"),
        format!("\u{feff}{}", subscriber.read_stdout().replace('\n', "\r\n\r\n")),
    )
    .unwrap();
    for arguments in [
        format!("{} {}", ids.join(" "), select_node(1)),
        format!("records --roster testnet/roster.bin.v1 {}", select_node(1)),
        "records --roster testnet/roster.bin".to_owned(),
    ] {
        assert_eq!(
            run_command(&format!("verify {arguments}")).read_stdout(),
            ids.each_ref().map(|id| format!("verified  {id}  node-0000\n")).concat()
        );
    }
    testnet.spawn_command("verify records --roster testnet/roster.bin.v1").expect_failure("1 of 2 records");
    testnet.spawn_command("verify --roster testnet/roster.bin").expect_failure("no delivery record");
    run_command("testnet --init-only --nodes 5 --dir foreign");
    testnet.spawn_client(1, "verify records --roster foreign/roster.bin").expect_failure("2 of 2 records");

    let records = subscriber.read_json_lines();
    for (field, value) in [
        ("payload", &records[1]["payload"]),
        ("signature", &records[1]["signature"]),
        ("sender", &json!("node-0001")),
        ("links", &json!([ids[1]])),
    ] {
        let mut altered = records[0].clone();
        altered[field] = value.clone();
        fs::write(testnet.resolve_path("altered"), format!("{altered:#}")).unwrap();
        let mut process = testnet.spawn_command("verify altered --json --roster testnet/roster.bin");
        assert_eq!(process.wait_for_exit().code(), Some(1));
        assert!(process.read_fields("error")[0].contains(field));
    }
}
