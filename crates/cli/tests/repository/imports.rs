//! Inside each crate of the product, imports run one way.
//!
//! A module and its submodules are one unit, and may use each other. Modules with the same parent
//! may not import each other in a circle, whether directly or through a re-export.

use crate::{product_crates, read};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use syn::visit::{self, Visit};
use syn::{ItemMod, UseTree};

type Name = Vec<String>;

/// For each module, the paths that it names, from the crate's root.
#[derive(Default)]
struct Modules(BTreeMap<Name, Vec<Name>>);

/// What one file names, as it is written. Test modules are left out.
#[derive(Default)]
struct Mentions {
    paths: Vec<Name>,
    submodules: Vec<String>,
    prefix: Name,
}

impl Visit<'_> for Mentions {
    fn visit_item_mod(&mut self, item: &ItemMod) {
        let is_test = |attribute: &syn::Attribute| {
            attribute.parse_args::<syn::Ident>().is_ok_and(|condition| condition == "test")
        };
        if !item.attrs.iter().any(is_test) {
            self.submodules.extend(item.content.is_none().then(|| item.ident.to_string()));
            visit::visit_item_mod(self, item);
        }
    }

    fn visit_use_tree(&mut self, tree: &UseTree) {
        let step = match tree {
            UseTree::Path(it) => it.ident.to_string(),
            UseTree::Name(it) => it.ident.to_string(),
            UseTree::Rename(it) => it.ident.to_string(),
            UseTree::Glob(_) => "*".into(),
            UseTree::Group(_) => return visit::visit_use_tree(self, tree),
        };
        self.prefix.push(step);
        match tree {
            UseTree::Path(it) => self.visit_use_tree(&it.tree),
            _ => self.paths.push(self.prefix.clone()),
        }
        self.prefix.pop();
    }

    fn visit_path(&mut self, path: &syn::Path) {
        if path.segments.len() > 1 {
            self.paths.push(path.segments.iter().map(|it| it.ident.to_string()).collect());
        }
        visit::visit_path(self, path);
    }
}

impl Modules {
    fn of(sources: &Path) -> Self {
        let mut modules = Self::default();
        modules.load(sources, Vec::new());
        modules
    }

    fn load(&mut self, sources: &Path, module: Name) {
        let stem = sources.join(module.join("/"));
        let files = [
            stem.with_extension("rs"),
            stem.join("mod.rs"),
            stem.join("lib.rs"),
            stem.join("main.rs"),
        ];
        let file = files.iter().find(|file| file.is_file()).unwrap();
        let mut mentions = Mentions::default();
        mentions.visit_file(&syn::parse_file(&read(file)).unwrap());
        let from_root = |path: &Name| {
            let up = path.iter().take_while(|step| *step == "super").count();
            let is_local = up > 0 || mentions.submodules.contains(&path[0]);
            match path[0].as_str() {
                "crate" => Some(path[1..].to_vec()),
                _ => is_local.then(|| [&module[..module.len() - up], &path[up..]].concat()),
            }
        };
        self.0.insert(module.clone(), mentions.paths.iter().filter_map(from_root).collect());
        for name in mentions.submodules {
            self.load(sources, [&module[..], &[name]].concat());
        }
    }

    /// The module that defines what `path` names.
    fn home<'a>(&'a self, path: &'a [String]) -> &'a [String] {
        let depth = (0..=path.len()).rfind(|&depth| self.0.contains_key(&path[..depth])).unwrap();
        let (module, item) = (&path[..depth], path.get(depth));
        let is_source = |other: &&Name| {
            other.last() == item
                && other[..other.len() - 1] != *module
                && self.0.contains_key(&other[..other.len() - 1])
        };
        self.0[module].iter().find(is_source).map_or(module, |source| self.home(source))
    }

    /// The imports between modules with one parent that lie on a circle.
    fn circular_imports(&self) -> Vec<String> {
        let mut edges = BTreeSet::new();
        for (module, paths) in &self.0 {
            for home in paths.iter().map(|path| self.home(path)) {
                let parting = module.iter().zip(home).position(|(ours, theirs)| ours != theirs);
                edges.extend(parting.map(|at| (module[..=at].join("::"), home[..=at].join("::"))));
            }
        }
        // An import is on no circle if nothing imports its source, or its target imports nothing.
        loop {
            let (sources, targets): (BTreeSet<_>, BTreeSet<_>) = edges.iter().cloned().unzip();
            let before = edges.len();
            edges.retain(|(from, to)| targets.contains(from) && sources.contains(to));
            if edges.len() == before {
                return edges.iter().map(|(from, to)| format!("{from} -> {to}")).collect();
            }
        }
    }
}

#[test]
fn no_modules_of_the_product_import_each_other_in_a_circle() {
    for dir in product_crates() {
        assert_eq!(Modules::of(&dir.join("src")).circular_imports(), [""; 0], "{dir:?}");
    }
}

#[test]
fn a_circle_through_a_submodule_and_a_re_export_is_found() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::create_dir(dir.path().join("a")).unwrap();
    for (file, source) in [
        ("lib.rs", "mod a; mod b; mod c; pub use b::B;"),
        ("a/mod.rs", "mod inner; pub struct A;"),
        ("a/inner.rs", "use super::A; fn f(_: crate::B) {}"),
        ("b.rs", "use super::{a::A, c}; pub struct B;"),
        ("c.rs", "#[cfg(test)] mod tests { use crate::B; }"),
    ] {
        std::fs::write(dir.path().join(file), source).unwrap();
    }
    assert_eq!(Modules::of(dir.path()).circular_imports(), ["a -> b", "b -> a"]);
}
