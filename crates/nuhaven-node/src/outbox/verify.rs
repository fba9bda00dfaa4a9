//! The check of the outbox directory of a stopped node.

use std::{io, path::Path};

use nuhaven_store::Problem;

use super::directory::{DIRECTORY_NAME, Directory};
use super::{baseline, horizon, queue, replacements};

/// Checks both copies in every file of `outbox/` in `data_directory`, without changing any.
pub fn verify_outbox(data_directory: &Path) -> io::Result<Vec<Problem>> {
    let (directory, mut problems) = (Directory::new(data_directory, None), Vec::new());
    let mut names = directory.list_names()?;
    names.sort();
    for name in names {
        let consequence = match name.as_str() {
            baseline::FILE_NAME => "the queued updates fail with outcome_unknown",
            horizon::FILE_NAME => "queued updates may fail with outcome_unknown",
            replacements::FILE_NAME => "some earlier ids of updates are lost",
            _ if queue::parse_file_name(&name).is_some() => "the queued update is lost",
            _ => continue,
        };
        let mut add_problem = |offset, description, is_repairable| {
            problems.push(Problem { file: format!("{DIRECTORY_NAME}/{name}"), offset, description, is_repairable });
        };
        match directory.read_halves(&name) {
            Ok([(_, Ok(_)), (_, Ok(_))]) => {}
            Ok([(offset, Err(error)), (_, Ok(_))] | [(_, Ok(_)), (offset, Err(error))]) => {
                add_problem(offset, format!("one copy is damaged ({error}); the node uses the other"), true);
            }
            Ok([(_, Err(error)), (_, Err(_))]) | Err(error) => {
                add_problem(0, format!("both copies are damaged ({error}); {consequence}"), false);
            }
        }
    }
    Ok(problems)
}
