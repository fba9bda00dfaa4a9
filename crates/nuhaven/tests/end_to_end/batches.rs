//! `nuhaven batch`.

use std::io::{BufRead, BufReader, Write};
use std::{fs, net::TcpListener, path::Path};

use serde_json::json;

use crate::support::{Testnet, spawn_nuhaven, wait_until};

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

#[test]
fn batch_continues_after_a_line_that_was_deleted_from_the_outbox() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let options = "--token token --idempotency-key import --first-attempt 2027-01-01T00:00:00Z";
    let arguments = format!("batch --api http://{} {options}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            let mut lines = BufReader::new(socket.try_clone().unwrap()).lines().map_while(Result::ok);
            let head = Vec::from_iter(lines.by_ref().take_while(|line| !line.is_empty()));
            let size = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
            let (mut unread_size, mut body, mut refusal) = (size.unwrap_or(0), String::new(), None);
            while unread_size > 0 {
                let line = lines.next().unwrap();
                unread_size -= line.len() + 1;
                refusal =
                    refusal.map(|_| (424, "not_attempted")).or(line.contains("import/2").then_some((409, "deleted")));
                let answer = match refusal {
                    Some((status, code)) => {
                        json!({"error": {"title": "", "status": status, "code": code, "detail": ""}})
                    }
                    None => json!({"id": "id", "sender": "sender", "state": "saved"}),
                };
                body += &format!("{answer}\n");
            }
            _ = write!(socket, "HTTP/1.0 200 OK\r\n\r\n{body}");
        }
    });
    let publisher = spawn_nuhaven(Path::new("/"), &arguments, b"{}\n{}\n{}\n").expect_success();
    assert_eq!(publisher.read_stdout(), "id\ndeleted\nid\n");
}
