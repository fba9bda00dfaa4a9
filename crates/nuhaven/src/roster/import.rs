//! Import of a member list from a spreadsheet's CSV export.

use std::{collections::HashMap, path::Path, str::FromStr};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::ValueEnum;
use csv::StringRecord;
use nuhaven_proto::roster::{Member, Quota, Role};

use super::edit::{QuotaArguments, QuotaPreset, normalize_name, parse_role};
use crate::output::print_diagnostic;

const DELIMITERS: &[u8] = b",;\t|";
const MAX_REPORTED_ERROR_COUNT: usize = 20;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Column {
    Name,
    PublicKey,
    Address,
    Role,
    Quota,
    MessagesPerSecond,
    BytesPerSecond,
    BurstMessages,
    BurstBytes,
    ReservedBytesPerSecond,
}

/// Adds the new members of the CSV file, and updates the roles, addresses, quotas and reserved rates of the others. It never
/// changes an existing member's key or state, so a spreadsheet that predates a rotation or revocation cannot undo it.
pub fn import_members(path: &Path, members: &mut Vec<Member>) -> Result<()> {
    let text = nuhaven_node::files::read_text(path).context("expected a sheet that is saved as \"CSV UTF-8\"")?;
    // The CSV reader's line numbers count only line feeds, and omit the empty lines before a record.
    let text = text.replace("\r\n", "\n").replace('\r', "\n").replace("\n\n", "\n \n").replace("\n\n", "\n \n");
    let (header, rows) = find_header(&text)?;

    let mut names: HashMap<_, _> = members.iter().map(|member| member.name.to_lowercase()).zip(0..).collect();
    let mut keys: HashMap<_, _> = members.iter().map(|member| member.keys.signing).zip(0..).collect();
    let (mut earlier_rows, mut warnings) = (HashMap::new(), Vec::new());
    let mut add_row = |row: &StringRecord| {
        check_quotes(row)?;
        let get_role = |name: &str| names.get(&name.to_lowercase()).map(|&id: &usize| members[id].role);
        let (member, quota) = header.parse_member(row, get_role)?;
        let (name, lowercase_name) = (&member.name, member.name.to_lowercase());
        let earlier = earlier_rows.entry(lowercase_name.clone()).or_insert_with(|| member.clone());
        ensure!(*earlier == member, "member {name:?} already exists in an earlier row, with other values");
        let id = names.get(&lowercase_name).copied().unwrap_or(members.len());
        if let Some(owner_id) = keys.get(&member.keys.signing).copied().filter(|owner_id: &usize| *owner_id != id) {
            bail!("the public key of {name:?} already belongs to {:?}", members[owner_id].name);
        }
        match members.get_mut(id) {
            None => {
                names.insert(lowercase_name, id);
                keys.insert(member.keys.signing, id);
                members.push(member);
            }
            Some(existing) if existing.is_revoked => {
                warnings.push(format!("{name:?} is revoked, so its row is skipped; `roster rotate` reinstates it"));
            }
            Some(existing) => {
                if existing.keys != member.keys {
                    warnings.push(format!(
                        "{name:?} keeps its key, which differs from its row; `roster rotate` changes it"
                    ));
                }
                (existing.role, existing.addresses) = (member.role, member.addresses);
                quota.apply_to(existing);
            }
        }
        Ok(())
    };
    let (mut row_count, mut errors) = (0, Vec::new());
    for row in rows {
        if row.iter().any(|cell| !cell.is_empty()) && row != header.titles {
            row_count += 1;
            if let Err(error) = add_row(&row) {
                errors.push(format!("line {}: {error:#}", get_line_number(&row)));
            }
        }
    }
    ensure!(row_count > 0, "the file has no member rows");
    let reported = errors[..errors.len().min(MAX_REPORTED_ERROR_COUNT)].join("\n");
    ensure!(errors.is_empty(), "{} of {row_count} rows are invalid, so none is imported\n{reported}", errors.len());
    warnings.iter().take(MAX_REPORTED_ERROR_COUNT).for_each(|warning| print_diagnostic!("warning: {warning}"));
    if warnings.len() > MAX_REPORTED_ERROR_COUNT {
        print_diagnostic!(
            "warning: {} more rows have a revoked member or another key",
            warnings.len() - MAX_REPORTED_ERROR_COUNT
        );
    }
    Ok(())
}

/// Finds the delimiter and the row that yield the required columns, and returns the member rows.
fn find_header(text: &str) -> Result<(Header, Vec<StringRecord>)> {
    for delimiter in DELIMITERS {
        let mut builder = csv::ReaderBuilder::new();
        builder.delimiter(*delimiter).has_headers(false).flexible(true).trim(csv::Trim::All);
        let mut rows = builder.from_reader(text.as_bytes()).into_records().collect::<csv::Result<Vec<_>>>()?;
        if let Some(header) = rows.iter().cloned().find_map(Header::from_titles) {
            check_quotes(&header.titles).context("in the header")?;
            header.check_columns()?;
            rows.retain(|row| get_line_number(row) >= get_line_number(&header.titles) || !is_title_row(row));
            return Ok((header, rows));
        }
    }
    bail!("no header row has the columns name, public_key and address, separated by commas, semicolons or tabs")
}

/// Sorting a whole sheet moves members above the header. A `row` there that has several cells and no public key may be
/// a title or an incomplete member, so it gets a warning.
fn is_title_row(row: &StringRecord) -> bool {
    if row.iter().any(contains_public_key) {
        return false;
    }
    if row.iter().filter(|cell| !cell.is_empty()).count() > 1 {
        print_diagnostic!(
            "warning: line {} precedes the header and has no public key, so it is skipped",
            get_line_number(row)
        );
    }
    true
}

fn contains_public_key(cell: &str) -> bool {
    cell.to_lowercase().contains("nuhaven-node-")
}

fn get_line_number(row: &StringRecord) -> u64 {
    row.position().map_or(0, csv::Position::line)
}

/// The CSV reader continues a cell with an unclosed quote to the next quote or the end of the file.
fn check_quotes(row: &StringRecord) -> Result<()> {
    let mut multiline_cells = row.iter().filter(|cell| cell.trim().contains(['\n', '\r']));
    ensure!(
        !multiline_cells.any(contains_public_key),
        "a quoted cell of several lines contains a public key; close its quote"
    );
    Ok(())
}

struct Header {
    titles: StringRecord,
    /// `None` for a column that is ignored.
    columns: Vec<Option<Column>>,
}

impl Header {
    fn from_titles(titles: StringRecord) -> Option<Self> {
        let columns: Vec<_> = titles.iter().map(identify_column).collect();
        let has_column = |column| columns.contains(&Some(column));
        // A sheet of observers needs no addresses.
        (has_column(Column::Name)
            && has_column(Column::PublicKey)
            && (has_column(Column::Address) || has_column(Column::Role)))
        .then_some(Self { titles, columns })
    }

    fn check_columns(&self) -> Result<()> {
        for (index, (title, column)) in self.titles.iter().zip(&self.columns).enumerate() {
            if column.is_some() {
                ensure!(!self.columns[..index].contains(column), "the header repeats the column {title:?}");
            } else if !title.is_empty() {
                print_diagnostic!("warning: column {title:?} is not a member field and is ignored");
            }
        }
        Ok(())
    }

    /// Returns the member, and the quota values that the row states explicitly. `get_role` returns the role of an existing
    /// member, which an empty cell keeps.
    fn parse_member(
        &self,
        row: &StringRecord,
        get_role: impl Fn(&str) -> Option<Role>,
    ) -> Result<(Member, QuotaArguments)> {
        ensure!(
            row.iter().skip(self.columns.len()).all(str::is_empty),
            "the row has {} cells and the header has {}; quote any cell that contains the delimiter",
            row.len(),
            self.columns.len()
        );
        let get_cell = |column| {
            let index = self.columns.iter().position(|candidate| *candidate == Some(column))?;
            row.get(index).filter(|cell| !cell.is_empty())
        };
        let name = get_cell(Column::Name).context("name is empty")?;
        let keys = get_cell(Column::PublicKey).with_context(|| format!("public_key of {name:?} is empty"))?;
        let keys = keys.parse().with_context(|| format!("public_key of {name:?}"))?;
        let addresses = get_cell(Column::Address).unwrap_or_default().replace([',', ';'], " ");
        let addresses: Vec<_> = addresses.split_whitespace().map(str::to_owned).collect();
        let role = get_cell(Column::Role).map(parse_role).transpose()?;
        let role = role.or_else(|| get_role(&normalize_name(name))).unwrap_or_default();
        ensure!(
            !addresses.is_empty() || role == Role::Observer,
            "address of {name:?} is empty, and its role is not `observer`"
        );
        let parse_preset =
            |cell| QuotaPreset::from_str(cell, true).map_err(|_| anyhow!("quota {cell:?} is not `default` or `hub`"));
        let quota = QuotaArguments {
            preset: get_cell(Column::Quota).map(parse_preset).transpose()?,
            messages_per_second: get_cell(Column::MessagesPerSecond).map(parse_integer).transpose()?,
            bytes_per_second: get_cell(Column::BytesPerSecond).map(parse_integer).transpose()?,
            burst_messages: get_cell(Column::BurstMessages).map(parse_integer).transpose()?,
            burst_bytes: get_cell(Column::BurstBytes).map(parse_integer).transpose()?,
            reserved_bytes_per_second: get_cell(Column::ReservedBytesPerSecond).map(parse_integer).transpose()?,
        };
        let mut member = Member { role, ..Member::new(normalize_name(name), keys, addresses, Quota::DEFAULT) };
        quota.apply_to(&mut member);
        member.validate()?;
        Ok((member, quota))
    }
}

/// Ignores case, spaces and punctuation.
fn identify_column(title: &str) -> Option<Column> {
    match title.to_lowercase().replace(|character: char| !character.is_alphanumeric(), "").as_str() {
        "name" => Some(Column::Name),
        "publickey" => Some(Column::PublicKey),
        "address" | "addresses" => Some(Column::Address),
        "role" => Some(Column::Role),
        "quota" => Some(Column::Quota),
        "messagespersecond" => Some(Column::MessagesPerSecond),
        "bytespersecond" => Some(Column::BytesPerSecond),
        "burstmessages" => Some(Column::BurstMessages),
        "burstbytes" => Some(Column::BurstBytes),
        "reservedbytespersecond" => Some(Column::ReservedBytesPerSecond),
        _ => None,
    }
}

/// Accepts spaces and a short zero fraction. `1,000` and `1.000` depend on the locale and are refused.
fn parse_integer<T: FromStr>(cell: &str) -> Result<T> {
    let digits = match cell.rsplit_once(['.', ',']) {
        Some((integer, "0" | "00")) => integer,
        _ => cell,
    };
    let bit_count = 8 * size_of::<T>();
    digits
        .replace(char::is_whitespace, "")
        .parse()
        .map_err(|_| anyhow!("{cell:?} is not an integer below 2^{bit_count}; write only digits, as in 1000"))
}
