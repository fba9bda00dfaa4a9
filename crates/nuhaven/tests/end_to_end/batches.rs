//! `nuhaven batch`.

use std::fs;

use crate::support::{Testnet, wait_until};

#[test]
fn corrected_file_continues_without_a_duplicate() {
    let testnet = Testnet::start(4);
    let spawn_batch = |content: &[u8]| {
        fs::write(testnet.resolve_path("updates.jsonl"), content).unwrap();
        testnet.spawn_client(0, "batch updates.jsonl --idempotency-key import --timeout-ms 60000")
    };
    let create_content = |line: &str| format!("\u{feff}{{\"subject\":\"a\"}}\r\n\r\n{line}\r\n{{\"subject\":\"ç\"}}");
    spawn_batch(create_content("{\"subject\":").as_bytes()).expect_failure("line 3: EOF while parsing");
    spawn_batch(create_content("{\"subject\":\"\"}").as_bytes()).expect_failure("line 3: subject");
    let content = create_content("{\"subject\":\"b\",\"payload\":\"Y2xvc2Vk\"}");
    let ids = spawn_batch(content.as_bytes()).expect_success().read_stdout();
    let utf16_content = Vec::from_iter(content.encode_utf16().flat_map(u16::to_le_bytes));
    assert_eq!(spawn_batch(&utf16_content).expect_success().read_stdout(), ids);

    let history = testnet.spawn_client(0, "history --json").expect_success();
    assert_eq!(history.read_fields("subject"), ["a", "b", "ç"]);
    assert_eq!(history.read_fields("id"), Vec::from_iter(ids.lines()));
}

#[test]
fn line_of_a_pipe_is_published_before_the_next_one_arrives() {
    let testnet = Testnet::start(1);
    let publisher = testnet.spawn_script(
        "(echo '{\"subject\":\"a\"}'; timeout 90 sh -c 'until [ -e done ]; do sleep 0.05; done'; echo '{}') \
         | nuhaven batch --json --config testnet/node-0000/nuhaven.toml",
    );
    wait_until("the first line is published", || publisher.read_json_lines().len() == 1);
    fs::write(testnet.resolve_path("done"), "").unwrap();
    assert_eq!(publisher.expect_success().read_fields("state"), ["saved"; 2]);
}
