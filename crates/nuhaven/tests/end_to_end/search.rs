//! Filters, `history` and `replies`.

use crate::support::Testnet;

#[test]
fn filters_pages_and_replies_select_exactly_the_matching_records() {
    let testnet = Testnet::start(4);
    let mut ids: Vec<String> = Vec::new();
    for index in 0..12 {
        let link = if index % 4 == 3 { format!("--link {}", ids[0]) } else { String::new() };
        let content_type = if index % 3 == 0 { "image/png" } else { "text/plain" };
        let arguments = format!("publish --json --timeout-ms 60000 --content-type {content_type} {link}");
        ids.extend(testnet.spawn_client(index % 2, &arguments).expect_success().read_fields("id"));
        (0..4).for_each(|node_index| drop(testnet.wait_for_deliveries(node_index, ids.len())));
    }
    let timestamps = testnet.wait_for_deliveries(2, 12).read_fields("timestamp");
    let assert_selection = |node_index, arguments: &str, expected: &[usize]| {
        let process = testnet.spawn_client(node_index, &format!("{arguments} --json")).expect_success();
        let indexes: Vec<_> =
            process.read_fields("id").iter().map(|id| ids.iter().position(|known| known == id).unwrap()).collect();
        assert_eq!(indexes, expected, "{arguments}");
        process.read_fields("cursor")
    };
    for command in ["subscribe --no-follow", "history"] {
        for (filter, expected) in [
            ("--sender node-0000", &[0, 2, 4, 6, 8, 10][..]),
            ("--sender node-0001 --sender node-0003 --content-type image/*", &[3, 9]),
            (&format!("--since {} --until {}", timestamps[4], timestamps[7]), &[4, 5, 6]),
            ("--since 1d --content-type image/png", &[0, 3, 6, 9]),
            ("--until 2h", &[]),
        ] {
            assert_selection(2, &format!("{command} {filter}"), expected);
        }
        testnet.spawn_client(2, &format!("{command} --sender unknown")).expect_failure("HTTP 400");
        testnet.spawn_client(2, &format!("{command} --since 2027-01-31")).expect_failure("UTC offset");
        testnet.spawn_client(2, &format!("{command} --until 23:59:59")).expect_failure("UTC offset");
    }

    assert_selection(2, "subscribe --no-follow --content-type image/png --last 9", &[0, 3, 6, 9]);
    assert_selection(2, "subscribe --checkpoint file --content-type image/png --last 3 --limit 1", &[3]);
    assert_selection(3, "subscribe --checkpoint file --content-type image/png --no-follow", &[6, 9]);

    let mut before = String::new();
    for expected in [&[5, 7, 9, 11][..], &[1, 3], &[]] {
        let cursors = assert_selection(2, &format!("history --sender node-0001 --limit 4 {before}"), expected);
        before = format!("--before {}", cursors.first().map_or("", String::as_str));
    }
    assert_selection(2, &format!("replies {}", ids[0]), &[3, 7, 11]);
    assert_selection(2, &format!("replies {}", ids[1]), &[]);
}
