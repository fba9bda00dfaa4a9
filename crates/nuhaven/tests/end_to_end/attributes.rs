//! Attributes, their filters and compression in the commands.

use std::fs;

use nuhaven_client::compress_payload;
use serde_json::json;

use crate::support::Testnet;

#[test]
fn file_that_would_not_fit_is_compressed_and_read_back_whole() {
    let testnet = Testnet::start(2);
    let content: String = (0..20_000).map(|index| format!("gauge {},normal\n", index % 100)).collect();
    fs::write(testnet.resolve_path("gauges.csv"), &content).unwrap();
    fs::write(testnet.resolve_path("gauges.csv.gz"), compress_payload(content.as_bytes()).unwrap()).unwrap();
    for arguments in ["gauges.csv", "gauges.csv --payload-encoding gzip", "gauges.csv.gz --payload-encoding gzip"] {
        let receipt = testnet.spawn_client(0, &format!("publish --json {arguments}")).expect_json();
        let id = receipt["id"].as_str().unwrap();
        let record = testnet.spawn_client(0, &format!("get --json {id}")).expect_json();
        assert_eq!([&record["content_type"], &record["payload_encoding"]], ["text/csv", "gzip"], "{arguments}");
        assert!(testnet.spawn_client(0, &format!("get --payload {id}")).expect_success().read_stdout() == content);
        assert!(testnet.spawn_client(0, &format!("get {id}")).expect_success().read_stdout().contains("| gauge 99,"));
        testnet.spawn_client(0, &format!("verify {id}")).expect_success();
    }
    fs::write(testnet.resolve_path("zeros"), vec![0; (1 << 20) + 1]).unwrap();
    testnet.spawn_client(0, "publish zeros").expect_failure("max_expanded_size 1048576");
    testnet.spawn_client(0, "publish --cancel").expect_failure("cancel needs the subject");
    testnet.spawn_client(0, "publish --bbox -10,5,10,-5").expect_failure("south 5 exceeds north -5");
    assert_eq!(testnet.spawn_client(0, "history --json").expect_success().read_json_lines().len(), 3);
}

#[test]
fn checkpoint_records_the_attribute_filters() {
    let testnet = Testnet::start(2);
    for arguments in [
        "--subject road/9 --priority urgent --bbox -71.1,-33.5,-70.5,-33.3 --expires 2031-01-01T00:00:00Z",
        "--subject road/8 --priority urgent --bbox 10,10,11,11",
        "--subject road/7",
        "--subject fire/1 --priority urgent --file-name map.geojson",
    ] {
        testnet.spawn_client(0, &format!("publish {arguments}")).expect_success();
    }
    let filters = ["--subject road/*", "--min-priority important", "--bbox -80,-40,0,0", "--near -33.45,-70.66,30000"];
    let history = testnet.spawn_client(0, &format!("history {}", filters.join(" "))).expect_success().read_stdout();
    let expected =
        "  subject: road/9\n  expires: 2031-01-01T00:00:00Z\n  priority: urgent\n  bbox: -71.1,-33.5,-70.5,-33.3\n";
    assert_eq!(history.split_once('\n').unwrap().1, expected);

    let subscribe = |filters: &[&str]| {
        testnet.spawn_client(0, &format!("subscribe --json --no-follow --checkpoint seen.json {}", filters.join(" ")))
    };
    assert_eq!(subscribe(&filters).expect_success().read_fields("subject"), ["road/9"]);
    let checkpoint: serde_json::Value =
        serde_json::from_slice(&fs::read(testnet.resolve_path("seen.json")).unwrap()).unwrap();
    let expected = json!({
        "subjects": ["road/*"], "min_priority": "important", "bbox": [-80.0, -40.0, 0.0, 0.0], "near": [-33.45, -70.66, 30000.0],
    });
    assert_eq!(checkpoint["filter"], expected);
    for index in 0..filters.len() {
        subscribe(&[&filters[..index], &filters[index + 1..]].concat()).expect_failure("the checkpoint has skipped");
    }
    assert_eq!(subscribe(&filters).expect_success().read_stdout(), "");
}
