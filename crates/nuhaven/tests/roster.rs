//! The offline `roster` commands and `params`, run as a user runs them.

use std::process::{Command, Output};
use std::{fs, os::unix::fs::PermissionsExt};

use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::roster::{Budget, Member, Quota, RosterHistory, SignedRoster};
use serde_json::{Value, json};

struct Workspace(tempfile::TempDir);

impl Workspace {
    /// Creates the authority keys `a`, `b` and `c`, and an empty 2-of-3 draft named `list`.
    fn new() -> Self {
        let workspace = Self(tempfile::tempdir().unwrap());
        for name in ["a", "b", "c"] {
            workspace.run_json(&format!("roster keygen {name}"));
        }
        workspace.run_json("roster create list --authority a.pub --authority b.pub --authority c.pub");
        workspace
    }

    fn with_signed_roster() -> Self {
        let workspace = Self::new();
        (0..5).for_each(|index| workspace.add_member(index));
        workspace.sign_roster();
        workspace
    }

    fn run_command(&self, command: &str) -> Output {
        let arguments = shell_words::split(command).unwrap();
        let binary = std::env::var_os("NUHAVEN_BINARY").unwrap_or(env!("CARGO_BIN_EXE_nuhaven").into());
        Command::new(binary).args(arguments).current_dir(&self.0).output().unwrap()
    }

    fn run_json(&self, command: &str) -> Value {
        let output = self.run_command(&format!("{command} --json"));
        assert!(output.status.success(), "{command}: {}", String::from_utf8_lossy(&output.stderr));
        serde_json::from_slice(&output.stdout).unwrap()
    }

    /// Asserts that `command` fails with `expected` in its message and leaves the roster file unchanged.
    fn assert_refused(&self, command: &str, expected: &str) {
        let before = self.read_file("list");
        let output = self.run_command(command);
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && message.contains(expected), "{command}: {message}");
        assert!(!message.contains('\u{1b}'));
        assert_eq!(self.read_file("list"), before);
    }

    fn add_member(&self, index: u16) {
        let key = create_public_key(index);
        self.run_json(&format!(
            "roster add list --name agency-{index} --public-key {key} --address h{index}.example:7000"
        ));
    }

    fn sign_roster(&self) -> Value {
        assert_eq!(self.run_json("roster sign list --key a")["state"], "draft");
        let summary = self.run_json("roster sign list --key b");
        assert_eq!(summary["state"], "signed");
        summary
    }

    fn read_file(&self, name: &str) -> Vec<u8> {
        fs::read(self.0.path().join(name)).unwrap()
    }

    fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        fs::write(self.0.path().join(name), content).unwrap();
    }
}

fn create_public_key(index: u16) -> String {
    NodeKey::from_seed(std::array::from_fn(|offset| index.to_le_bytes()[offset % 2])).public_keys().to_string()
}

#[test]
fn edits_form_a_chain_that_a_node_accepts() {
    let workspace = Workspace::with_signed_roster();
    workspace.add_member(5);
    workspace.run_json("roster revoke list --name agency-1");
    workspace.run_json(&format!("roster rotate list --name agency-2 --public-key {}", create_public_key(9)));
    assert_eq!(workspace.sign_roster()["version"], 2);
    let members = workspace.run_json("roster show list")["members"].take();
    assert_eq!((&members[1]["revoked"], &members[5]["name"]), (&json!(true), &json!("agency-5")));
    assert_eq!(members[2]["public_key"], create_public_key(9));

    workspace.run_json("roster update list --name agency-0 --address [::1]:9 --quota hub");
    let expected = json!([
        { "member": "agency-0", "field": "addresses", "old": "h0.example:7000", "new": "[::1]:9" },
        { "member": "agency-0", "field": "quota", "old": "default", "new": "hub" },
    ]);
    assert_eq!(workspace.sign_roster()["changes"], expected);

    workspace.run_json("roster keygen d");
    assert_eq!(workspace.run_json("roster budget list --messages-per-second 50")["budget"]["messages_per_second"], 50);
    workspace.run_json("roster authority list --authority d.pub");
    assert_eq!(workspace.run_json("roster sign list --key d")["state"], "draft");
    workspace.sign_roster();

    let decode_file = |name| SignedRoster::decode(workspace.read_file(name).into()).unwrap();
    let mut history = RosterHistory::new(decode_file("list.v1"), &[]).unwrap();
    for name in ["list.v2", "list.v3", "list"] {
        assert_eq!(history.insert(decode_file(name)), Ok(true));
    }
}

#[test]
fn editing_a_partly_signed_draft_drops_its_signatures() {
    let workspace = Workspace::new();
    workspace.add_member(0);
    workspace.run_json("roster sign list --key a");
    workspace.add_member(1);
    let summary = workspace.run_json("roster show list");
    assert_eq!((&summary["version"], &summary["signers"]), (&json!(1), &json!([])));
}

#[test]
fn concurrent_edits_are_all_kept() {
    let workspace = &Workspace::new();
    std::thread::scope(|scope| {
        for index in 0..8 {
            scope.spawn(move || workspace.add_member(index));
        }
    });
    assert_eq!(workspace.run_json("roster show list")["active_member_count"], 8);
}

#[test]
fn private_key_has_mode_600_and_is_never_overwritten() {
    let workspace = Workspace::new();
    let key = workspace.read_file("a");
    workspace.assert_refused("roster keygen a", "never overwritten");
    workspace.assert_refused("roster create a --authority a.pub", "never overwritten");
    assert_eq!(workspace.read_file("a"), key);
    assert_eq!(fs::metadata(workspace.0.path().join("a")).unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn invalid_commands_are_refused_with_the_reason() {
    let workspace = Workspace::with_signed_roster();
    workspace.run_json("roster keygen d");
    workspace.run_json("roster revoke list --name agency-0");
    workspace.write_file("used", create_public_key(0));
    workspace.write_file("new", create_public_key(9));
    for (command, expected) in [
        ("add list --name AGENCY-1 --public-key new --address h:1", "same name"),
        ("add list --name x --public-key used --address h:1", "same public key"),
        ("add list --name x\u{1b}[2J --public-key new --address h:1", "control character"),
        ("add list --name x --public-key new --address h", "HOST:PORT"),
        ("add list --name x --public-key a --address h:1", "starts with `nuhaven-node-1-`"),
        ("add list --name x --public-key new --address 0.0.0.0:1", "unspecified"),
        ("add list --name x --public-key new --address H1.example.:7000", "already listed for \"agency-1\""),
        ("update list --name agency-1 --address [::]:1", "unspecified"),
        ("update list --name agency-1 --address h2.example:7000", "duplicate address"),
        ("update list --name agency-1 --address 192.0.2.1:1 --address [::ffff:192.0.2.1]:1", "duplicate address"),
        ("rotate list --name agency-0 --public-key used", "already has this key"),
        ("revoke list --name x", "no member is named"),
        ("update list --name agency-1 --burst-bytes 1000", "burst_bytes 1000 is outside"),
        ("authority list --authority a.pub --threshold 2", "threshold 2 is outside"),
        ("sign list --key d", "not an authority key"),
        ("sign list --key a.pub", "not a private key"),
        ("sign list --key a --previous list", "not the signed predecessor"),
        ("apply list", "0 of the 2 required signatures"),
        ("show a", "malformed roster file"),
    ] {
        workspace.assert_refused(&format!("roster {command}"), expected);
    }
}

#[test]
fn spreadsheet_exports_give_the_same_members() {
    let [first, second] = [0, 1].map(create_public_key);
    let plain = format!("name,public_key,address,quota\n\"Zürich, Nord\",{first},a:1 b:2,hub\n東京,{second},c:3,\n");
    let decorated = format!(
        "\u{feff}sep=;\r\nMembers;;;;\r\n;;;;\r\n Address ;NAME;Public Key;Quota;Notes\r\n\
         \"a:1; b:2\";Zu\u{308}rich,\u{a0}Nord ;{};Hub;x\r\n\r\nc:3;東京;{second}\r\n;;;;\r\n",
        first.to_uppercase()
    );
    let utf16: Vec<u8> = decorated.replace(';', "\t").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let [expected, results @ ..] = [plain.into_bytes(), decorated.into_bytes(), utf16].map(|content| {
        let workspace = Workspace::new();
        workspace.write_file("members.csv", content);
        let summary = workspace.run_json("roster import list members.csv");
        assert_eq!(workspace.run_json("roster import list members.csv"), summary);
        workspace.run_json("roster show list")["members"].take()
    });
    assert_eq!((&expected[0]["addresses"], &expected[1]["name"]), (&json!(["a:1", "b:2"]), &json!("東京")));
    assert_eq!(results, [expected.clone(), expected]);
}

#[test]
fn import_names_invalid_lines_and_adds_nothing() {
    let workspace = Workspace::new();
    let [first, second] = [0, 1].map(create_public_key);
    for (row, expected) in [
        (format!("b,{first},h:1"), "line 5: the public key of \"b\" already belongs to \"a\""),
        (format!("a,{second},h:1"), "line 5: member \"a\" already exists"),
        (format!("b,{second},h:1"), "duplicate address: h:1 of \"b\""),
        (format!("b,{second}0,h:1"), "line 5: public_key of \"b\": expected 136 hex digits"),
        (format!("b,{second},h:1,1.000"), "line 5: \"1.000\" is not an integer"),
        (format!("b,{second},h:1,1,000"), "line 5: the row has 5 cells"),
    ] {
        workspace.write_file(
            "members.csv",
            format!("name,public_key,address,burst_messages\r\na,{first},h:1\r\n\r\n\r\n{row}"),
        );
        workspace.assert_refused("roster import list members.csv", expected);
    }
    workspace.write_file("members.csv", b"name,public_key,address\nZ\xfcrich");
    workspace.assert_refused("roster import list members.csv", "CSV UTF-8");
}

#[test]
fn import_of_3000_rows_gets_a_summary_and_the_thresholds_of_params() {
    let workspace = Workspace::new();
    let rows =
        (0..3_000).map(|index| format!("Agency {index},{},node{index}.example:7000\n", create_public_key(index)));
    workspace.write_file("members.csv", format!("name,public_key,address\n{}", rows.collect::<String>()));
    let summary = workspace.run_json("roster import list members.csv");
    let count_lines = |command| String::from_utf8(workspace.run_command(command).stdout).unwrap().lines().count();
    assert!((5..25).contains(&count_lines("roster sign list --key a")));
    assert!(count_lines("roster sign list --key b --all-changes") > 15_000);
    workspace.write_file(
        "moved.csv",
        String::from_utf8(workspace.read_file("members.csv")).unwrap().replace(":7000", ":7002"),
    );
    workspace.run_json("roster import list moved.csv");
    workspace.run_json(&format!("roster rotate list --name 'Agency 2500' --public-key {}", create_public_key(3_000)));
    let review = String::from_utf8(workspace.run_command("roster sign list --key a").stdout).unwrap();
    assert!(
        review.contains("Changed addresses: 3000\n") && review.contains("Replaced keys: 1\n  Agency 2500: "),
        "{review}"
    );

    let mut expected = summary["thresholds"].clone();
    assert_eq!((&summary["active_member_count"], &expected["sample_size"]), (&json!(3_000), &json!(512)));
    expected["log10_safety_failure"] = json!(-12.4);
    expected["log10_stall"] = json!(-3.59);
    expected["follower_sample_size"] = json!(128);
    expected["follower_report_threshold"] = json!(68);
    assert_eq!(workspace.run_json("params --nodes 3000"), expected);
    assert_eq!(workspace.run_json("params --nodes 3000 --check 512 357 177 344 309"), expected);
    workspace.assert_refused("params --nodes 3000 --check 512 300 177 344 309", "limit 1e-12");
    workspace.assert_refused("params --nodes 0", "node_count 0");
}

#[test]
fn repeated_import_updates_addresses_and_quotas_and_keeps_rotations_and_revocations() {
    let workspace = Workspace::with_signed_roster();
    workspace.run_json("roster revoke list --name agency-1");
    workspace.run_json(&format!("roster rotate list --name agency-2 --public-key {}", create_public_key(9)));
    workspace.run_json("roster update list --name agency-3 --quota hub");
    workspace.sign_roster();
    let mut expected = workspace.run_json("roster show list")["members"].take();
    let rows = [(0, "new:1,hub"), (1, "new:2,hub"), (2, "new:3,"), (3, "h3.example:7000,")];
    let rows = rows.map(|(index, cells)| format!("AGENCY-{index},{},{cells}\n", create_public_key(index)));
    workspace.write_file("members.csv", format!("name,public_key,address,quota\n{}", rows.concat()));
    let warnings = String::from_utf8(workspace.run_command("roster import list members.csv").stderr).unwrap();
    assert!(
        warnings.contains("\"AGENCY-1\" is revoked") && warnings.contains("\"AGENCY-2\" keeps its key"),
        "{warnings}"
    );
    expected[0]["addresses"] = json!(["new:1"]);
    expected[0]["quota"] = json!(Quota::HUB);
    expected[2]["addresses"] = json!(["new:3"]);
    for (id, rate) in [(0, 5_483_664), (2, 16_335), (3, 5_483_664), (4, 16_335)] {
        expected[id]["effective_reserved_bytes_per_second"] = json!(rate);
    }
    assert_eq!(workspace.run_json("roster show list")["members"], expected);
}

#[test]
fn reserved_rates_are_edited_imported_reviewed_and_limited_by_the_budget() {
    let workspace = Workspace::with_signed_roster();
    let list_rates = || {
        let members = workspace.run_json("roster show list")["members"].take();
        Vec::from_iter(
            members
                .as_array()
                .unwrap()
                .iter()
                .map(|member| member["effective_reserved_bytes_per_second"].as_u64().unwrap()),
        )
    };
    let read_warnings = |command: &str| String::from_utf8(workspace.run_command(command).stderr).unwrap();
    workspace.run_json("roster update list --name agency-3 --quota hub");
    let warnings = read_warnings("roster update list --name agency-0 --reserved-bytes-per-second 5000000");
    assert!(warnings.contains("\"agency-3\" gets the same 1500000 bytes/s"), "{warnings}");
    let add = format!("roster add list --name hub --address hub:1 --public-key {}", create_public_key(9));
    workspace.assert_refused(&format!("{add} --reserved-bytes-per-second 6000001"), "exceeds the budget of 11000000");
    assert!(read_warnings(&format!("{add} --reserved-bytes-per-second 6000000")).contains("no budget is left"));
    workspace.assert_refused("roster budget list --bytes-per-second 10000000", "sum to 11000000 bytes/s");
    assert_eq!(list_rates(), [5_000_000, 0, 0, 0, 0, 6_000_000]);

    let rows = [("agency-0", 0, ""), ("agency-1", 1, "3 000 000"), ("hub", 9, "0")];
    let rows = rows.map(|(name, index, rate)| format!("{name},{},{name}:1,{rate}\n", create_public_key(index)));
    workspace
        .write_file("members.csv", format!("name,public_key,address,Reserved bytes per second\n{}", rows.concat()));
    workspace.run_json("roster import list members.csv");
    assert_eq!(list_rates(), [5_000_000, 3_000_000, 750_000, 750_000, 750_000, 750_000]);
    let table = String::from_utf8(workspace.run_command("roster show list").stdout).unwrap();
    assert!(table.contains("  5000000 bytes/s  ") && table.contains("750000 bytes/s (derived)"), "{table}");
    let review = String::from_utf8(workspace.run_command("roster sign list --key a").stdout).unwrap();
    assert!(review.contains("reserved_rate: none -> 3000000 bytes/s"), "{review}");
}

#[test]
fn one_version_is_never_signed_twice_silently() {
    let workspace = Workspace::with_signed_roster();
    workspace.write_file("copy", workspace.read_file("list"));
    workspace.run_json("roster budget copy --messages-per-second 50");
    workspace.add_member(5);
    workspace.run_json("roster sign copy --key a");
    let output = workspace.run_command("roster sign list --key a");
    assert!(output.status.success() && output.stderr.starts_with(b"warning: version 2 was already signed"));
    workspace.run_json("roster sign copy --key b");
    assert_eq!(workspace.run_command("roster sign copy --key b").stderr, b"");
    workspace.assert_refused("roster sign list --key b", "version 2 is already signed with other content");
    assert_eq!(workspace.run_json("roster sign list --key b --allow-conflict")["state"], "signed");

    workspace.write_file("list", workspace.read_file("list.v1"));
    workspace.add_member(6);
    workspace.assert_refused("roster sign list --key c", "version 2 is already signed with other content");
}

#[test]
fn signed_roster_with_unusable_addresses_stays_valid_and_editable() {
    let workspace = Workspace::new();
    let members = [0, 1].map(|index| {
        Member::new(
            format!("agency-{index}"),
            create_public_key(index).parse().unwrap(),
            vec!["0.0.0.0:1".into()],
            Quota::DEFAULT,
        )
    });
    workspace.write_file(
        "list",
        SignedRoster::create_single_authority([0; 32], members.into(), Budget::DEFAULT).unwrap().encode(),
    );
    assert_eq!(workspace.run_json("roster show list")["state"], "signed");
    assert_eq!(workspace.run_json("roster update list --name agency-0 --quota hub")["version"], 2);
}

#[test]
fn sign_refuses_more_new_members_than_can_learn_the_history() {
    let workspace = Workspace::with_signed_roster();
    (5..10).for_each(|index| workspace.add_member(index));
    workspace.assert_refused("roster sign list --key a", "add at most 4 in this version");
    workspace.write_file("list", workspace.read_file("list.v1"));
    (5..9).for_each(|index| workspace.add_member(index));
    workspace.sign_roster();
}

#[test]
fn sign_refuses_a_key_that_an_earlier_version_retired() {
    let workspace = Workspace::with_signed_roster();
    workspace.run_json(&format!("roster rotate list --name agency-0 --public-key {}", create_public_key(9)));
    workspace.sign_roster();
    let rotation = format!("roster rotate list --name agency-0 --public-key {}", create_public_key(0));
    workspace.assert_refused(&rotation, "a key of version 1");
    // The draft's author may lack a version that the signer has.
    let first_version = workspace.read_file("list.v1");
    fs::remove_file(workspace.0.path().join("list.v1")).unwrap();
    workspace.run_json(&rotation);
    workspace.write_file("list.v1", first_version);
    workspace.assert_refused("roster sign list --key a", "a key of version 1 that was since revoked or replaced");
}

#[test]
fn import_refuses_an_unclosed_quote_and_accepts_a_note_of_several_lines() {
    let workspace = Workspace::new();
    let [first, second, third] = [0, 1, 2].map(create_public_key);
    let write_members = |note, name| {
        let rows = format!("a,{first},a:1,{note}\nb,{second},b:1,\n{name},{third},c:1,\n");
        workspace.write_file("members.csv", format!("name,public_key,address,notes\n{rows}"));
    };
    for name in ["c", r#""c, north""#] {
        write_members(r#""call first"#, name);
        workspace.assert_refused("roster import list members.csv", "line 2: a quoted cell");
    }
    workspace.write_file("members.csv", format!("name,public_key,address\n\"a,{first},a:1\n\"b\",{second},b:1\n"));
    workspace.assert_refused("roster import list members.csv", "line 2: a quoted cell");
    write_members("\"call\nfirst\"", "c");
    assert_eq!(workspace.run_json("roster import list members.csv")["active_member_count"], 3);
}

#[test]
fn import_reads_the_rows_that_sorting_has_moved_above_the_header() {
    let workspace = Workspace::new();
    let mut rows: Vec<_> = (0..70)
        .map(|index| {
            format!("{} {index},{},h{index}:1", ["fire", "roads"][usize::from(index > 60)], create_public_key(index))
        })
        .collect();
    rows.push("name,public_key,address".to_owned());
    rows.sort();
    let write_members =
        |first_row| workspace.write_file("members.csv", format!("Members\n{first_row}\n{}", rows.join("\n")));
    write_members(format!("coast,{}", create_public_key(70)));
    workspace.assert_refused("roster import list members.csv", "line 2: address of \"coast\" is empty");
    write_members("coast,,h70:1".to_owned());
    let warnings = String::from_utf8(workspace.run_command("roster import list members.csv").stderr).unwrap();
    assert!(warnings.contains("line 2 precedes the header") && !warnings.contains("line 1 "), "{warnings}");
    assert_eq!(workspace.run_json("roster show list")["members"].as_array().unwrap().len(), 70);
}

#[test]
fn roles_are_edited_imported_and_reviewed() {
    let workspace = Workspace::with_signed_roster();
    let [first, second, third] = [7, 8, 9].map(create_public_key);
    workspace.assert_refused(&format!("roster add list --name crew-1 --public-key {first}"), "has no address");
    workspace.run_json(&format!("roster add list --name crew-1 --public-key {first} --role observer"));
    workspace.assert_refused("roster update list --name crew-1 --role voter", "has no address");
    workspace.assert_refused("roster update list --name agency-0 --no-address", "has no address");
    workspace.assert_refused("roster update list --name crew-1 --role chief", "is not `voter` or `observer`");

    // An empty cell keeps the role of an existing member.
    workspace.write_file("crews.csv", format!("Name,Public key,Role\ncrew-1,{first},\ncrew-2,{second},Observer\n"));
    let output = workspace.run_command("roster import list crews.csv");
    assert_eq!((output.status.success(), String::from_utf8_lossy(&output.stderr)), (true, "".into()));
    for (cell, expected) in [("", "address of \"crew-3\" is empty"), ("chief", "role \"chief\" is not")] {
        workspace.write_file("crews.csv", format!("name,public_key,address,role\ncrew-3,{third},,{cell}\n"));
        workspace.assert_refused("roster import list crews.csv", expected);
    }
    let summary = workspace.sign_roster();
    assert_eq!((&summary["active_member_count"], &summary["voter_count"]), (&json!(7), &json!(5)));
    assert_eq!(summary["thresholds"], workspace.run_json("roster show list.v1")["thresholds"]);
    assert_eq!(workspace.run_json("roster show list")["members"][6]["role"], "observer");

    workspace.run_json("roster update list --name agency-0 --role observer --no-address");
    let expected = json!([
        { "member": "agency-0", "field": "role", "old": "voter", "new": "observer" },
        { "member": "agency-0", "field": "addresses", "old": "h0.example:7000", "new": "" },
    ]);
    let changes = workspace.sign_roster()["changes"].take();
    assert_eq!((&changes[0]["field"], json!(changes.as_array().unwrap()[1..])), (&json!("thresholds"), expected));
}
