//! The top-level modules of this crate import each other without a cycle, and none imports `engine`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

/// Maps each module to the modules that it imports.
type ImportGraph = BTreeMap<String, BTreeSet<String>>;

/// Returns the source of a file or a directory, without comments and tests.
fn read_product_source(path: &Path) -> String {
    if path.file_stem().is_some_and(|stem| stem == "tests" || stem == "test_support") {
        return String::new();
    }
    if path.is_dir() {
        return fs::read_dir(path).unwrap().map(|entry| read_product_source(&entry.unwrap().path())).collect();
    }
    let source = fs::read_to_string(path).unwrap();
    let lines = source.lines().take_while(|&line| line != "mod tests {");
    lines.filter(|line| !line.trim_start().starts_with("//")).flat_map(|line| [line, "\n"]).collect()
}

fn read_import_graph() -> ImportGraph {
    let mut graph = ImportGraph::new();
    for entry in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("src")).unwrap() {
        let path = entry.unwrap().path();
        let (module, source) = (path.file_stem().unwrap().to_str().unwrap(), read_product_source(&path));
        let names = source.split("crate::").skip(1).map(|rest| {
            rest.chars().take_while(|&character| character.is_alphanumeric() || character == '_').collect::<String>()
        });
        graph.entry(module.into()).or_default().extend(names.filter(|name| name != module));
    }
    graph
}

/// Returns a cycle that can be reached from the last element of `path`.
fn find_cycle<'a>(graph: &'a ImportGraph, path: &[&'a str], visited: &mut BTreeSet<&'a str>) -> Option<Vec<&'a str>> {
    graph.get(*path.last()?)?.iter().find_map(|import| {
        let extended = [path, &[import.as_str()]].concat();
        match path.iter().position(|module| module == import) {
            Some(index) => Some(extended[index..].to_vec()),
            None => visited.insert(import).then(|| find_cycle(graph, &extended, visited)).flatten(),
        }
    })
}

#[test]
fn modules_have_no_import_cycle() {
    let graph = read_import_graph();
    assert!(graph["engine"].contains("broadcast"), "precondition: the imports are found");
    for (module, imports) in &graph {
        for import in imports {
            // A re-export of `lib.rs` or a group would hide the imported module.
            assert!(graph.contains_key(import), "{module} imports crate::{import}, expected a top-level module");
            assert_ne!(import, "engine", "the component {module} imports the engine");
        }
        assert_eq!(find_cycle(&graph, &[module], &mut BTreeSet::new()), None);
    }
}

#[test]
fn indirect_cycle_is_found() {
    let edges = [("a", "b"), ("b", "c"), ("c", "d"), ("d", "b")];
    let graph = ImportGraph::from_iter(edges.map(|(module, import)| (module.into(), [import.into()].into())));
    assert_eq!(find_cycle(&graph, &["a"], &mut BTreeSet::new()), Some(vec!["b", "c", "d", "b"]));
}
