//! The modules of one crate and the paths that they name, without test code.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

use syn::{Attribute, Item, UseTree, visit::Visit};

/// The segments of a path. One within the crate starts with `crate`.
type Segments = Vec<String>;

/// Every module that has a file. An inline module counts as part of its file.
pub struct Modules(BTreeMap<Segments, Module>);

#[derive(Default)]
struct Module {
    /// The path of each name that a `use` declares.
    imports: BTreeMap<String, Segments>,
    /// Those paths, and the ones in the code.
    paths: BTreeSet<Segments>,
    children: Vec<String>,
}

fn is_test_only(attributes: &[Attribute]) -> bool {
    attributes.iter().any(|attribute| {
        let list = attribute.meta.require_list();
        list.is_ok_and(|list| list.path.is_ident("cfg") && list.tokens.to_string() == "test")
    })
}

impl Module {
    fn insert_imports(&mut self, mut prefix: Segments, tree: &UseTree) {
        let (source, name) = match tree {
            UseTree::Path(path) => {
                prefix.push(path.ident.to_string());
                return self.insert_imports(prefix, &path.tree);
            }
            UseTree::Group(group) => {
                return (group.items.iter())
                    .for_each(|item| self.insert_imports(prefix.clone(), item));
            }
            UseTree::Glob(_) => return self.paths.extend([prefix]),
            UseTree::Name(name) => (&name.ident, None),
            UseTree::Rename(rename) => (&rename.ident, Some(rename.rename.to_string())),
        };
        prefix.extend((source != "self").then(|| source.to_string()));
        let name = name.or(prefix.last().cloned()).unwrap();
        self.imports.insert(name, prefix.clone());
        self.paths.insert(prefix);
    }
}

impl Visit<'_> for Module {
    fn visit_item(&mut self, item: &Item) {
        match item {
            Item::Mod(item) if is_test_only(&item.attrs) => {}
            Item::Use(item) if is_test_only(&item.attrs) => {}
            Item::Mod(item) if item.content.is_none() => self.children.push(item.ident.to_string()),
            Item::Use(item) => self.insert_imports(Vec::new(), &item.tree),
            _ => syn::visit::visit_item(self, item),
        }
    }

    /// `pub(super)` imports nothing.
    fn visit_visibility(&mut self, _: &syn::Visibility) {}

    fn visit_path(&mut self, path: &syn::Path) {
        if path.segments.len() > 1 {
            let segments = path
                .segments
                .iter()
                .map(|segment| segment.ident.to_string());
            self.paths.insert(segments.collect());
        }
        syn::visit::visit_path(self, path);
    }
}

impl Modules {
    /// Reads the library in `source_directory` or, without one, the binary.
    pub fn read(source_directory: &Path) -> Self {
        let (mut modules, mut pending) = (BTreeMap::new(), vec![vec!["crate".to_string()]]);
        while let Some(name) = pending.pop() {
            let stem = source_directory.join(name[1..].join("/"));
            let files = match name.len() {
                1 => [stem.join("lib.rs"), stem.join("main.rs")],
                _ => [stem.with_extension("rs"), stem.join("mod.rs")],
            };
            let source = files.iter().find_map(|file| fs::read_to_string(file).ok());
            let source = source.unwrap_or_else(|| panic!("neither of {files:?} exists"));
            let mut module = Module::default();
            module.visit_file(&syn::parse_file(&source).unwrap());
            let create_name = |child: &String| [&name[..], std::slice::from_ref(child)].concat();
            pending.extend(module.children.iter().map(create_name));
            modules.insert(name, module);
        }
        Self(modules)
    }

    /// Follows `use` declarations from `module` until `path` is in another crate, or names an item
    /// of the module that defines it. Returns that module if it is in this crate, and the full path.
    fn resolve_path(&self, module: &[String], path: &[String]) -> (Option<Segments>, Segments) {
        let Some((first, rest)) = path.split_first() else {
            return (Some(module.to_vec()), module.to_vec());
        };
        let entry = &self.0[module];
        match first.as_str() {
            "crate" => self.resolve_item(&module[..1], rest),
            "self" => self.resolve_item(module, rest),
            "super" => self.resolve_item(&module[..module.len().max(2) - 1], rest),
            _ if entry.children.contains(first) => {
                self.resolve_item(&[module, &path[..1]].concat(), rest)
            }
            _ => match entry.imports.get(first) {
                Some(source) if source[0] != *first => {
                    self.resolve_path(module, &[source, rest].concat())
                }
                _ => (None, path.to_vec()),
            },
        }
    }

    /// Like [`Self::resolve_path`], for a `path` whose first segment is known to be in `module`.
    fn resolve_item(&self, module: &[String], path: &[String]) -> (Option<Segments>, Segments) {
        let entry = &self.0[module];
        match path.first() {
            Some(name)
                if name != "super"
                    && !entry.children.contains(name)
                    && !entry.imports.contains_key(name) =>
            {
                (Some(module.to_vec()), [module, path].concat())
            }
            _ => self.resolve_path(module, path),
        }
    }

    /// The other modules of the crate that define what `module` names.
    fn list_dependencies(&self, module: &Segments) -> BTreeSet<Segments> {
        let paths = self.0[module].paths.iter();
        (paths.filter_map(|path| self.resolve_path(module, path).0))
            .filter(|dependency| dependency != module)
            .collect()
    }

    /// The modules in `pending`, and all that they depend on.
    fn list_reachable(&self, mut pending: Vec<Segments>) -> BTreeSet<Segments> {
        let mut reachable = BTreeSet::new();
        while let Some(module) = pending.pop() {
            if reachable.insert(module.clone()) {
                pending.extend(self.list_dependencies(&module));
            }
        }
        reachable
    }

    /// The modules that depend on themselves through others.
    pub fn list_cyclic_modules(&self) -> Vec<String> {
        let is_cyclic = |module: &&Segments| {
            let dependencies = Vec::from_iter(self.list_dependencies(module));
            self.list_reachable(dependencies).contains(*module)
        };
        self.0
            .keys()
            .filter(is_cyclic)
            .map(|module| module.join("::"))
            .collect()
    }

    /// Each (module, path in another crate) of the modules in `root`, and of all that they depend on.
    pub fn list_external_paths(&self, root: &str) -> BTreeSet<(String, String)> {
        let root = Vec::from_iter(root.split("::").map(String::from));
        let members = self.0.keys().filter(|module| module.starts_with(&root));
        let mut external_paths = BTreeSet::new();
        for module in self.list_reachable(members.cloned().collect()) {
            for path in &self.0[&module].paths {
                if let (None, path) = self.resolve_path(&module, path) {
                    external_paths.insert((module.join("::"), path.join("::")));
                }
            }
        }
        external_paths
    }
}

#[test]
fn cycle_and_external_path_are_found_through_reexports_but_not_in_tests() {
    let directory = tempfile::tempdir().unwrap();
    for (name, source) in [
        (
            "lib",
            "mod a; mod b; mod c; mod d; pub use a::A; pub use c::C;",
        ),
        ("a", "pub struct A(super::b::B);"),
        ("b", "use crate::{A, C}; pub struct B;"),
        (
            "c",
            "use std::{self as standard}; pub struct C(standard::fs::File); #[cfg(test)] use crate::A;",
        ),
        ("d", "pub(super) struct D(crate::A, tokio::Task);"),
    ] {
        fs::write(directory.path().join(name).with_extension("rs"), source).unwrap();
    }
    let modules = Modules::read(directory.path());
    assert_eq!(modules.list_cyclic_modules(), ["crate::a", "crate::b"]);
    let paths = modules.list_external_paths("crate::a");
    assert_eq!(
        Vec::from_iter(paths.iter().map(|(_, path)| path)),
        ["std", "std::fs::File"]
    );
}
