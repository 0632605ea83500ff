//! The extensions of one installation that tenants may create, and the libraries that they need.

use super::imports::imports_symbol;
use anyhow::{Context, ensure};
use std::{fs, path::Path};

/// Works only if it is preloaded.
const STATEMENT_STATISTICS: &str = "pg_stat_statements";
const AUTO_EXPLAIN: &str = "auto_explain";

#[derive(Debug)]
pub struct Extensions {
    /// Those of the operator's list that are installed.
    pub allowed_names: Vec<String>,
    pub preloaded_libraries: Vec<&'static str>,
}

impl Extensions {
    /// The directories are those of `pg_config --sharedir` and `--pkglibdir`.
    pub fn inspect_files(
        names: &[String],
        share_directory: &Path,
        library_directory: &Path,
    ) -> anyhow::Result<Self> {
        let mut allowed_names = Vec::new();
        for name in names.iter().filter(|name| !name.is_empty()) {
            let path = share_directory.join(format!("extension/{name}.control"));
            if !path.try_exists()? {
                tracing::info!("the allowed extension {name} lacks {}", path.display());
                continue;
            }
            check_library(name, &path, library_directory)
                .with_context(|| format!("cannot allow the extension {name}"))?;
            allowed_names.push(name.clone());
        }
        let has_auto_explain = library_directory
            .join(format!("{AUTO_EXPLAIN}.so"))
            .exists();
        let has_statistics = allowed_names
            .iter()
            .any(|name| name == STATEMENT_STATISTICS);
        let libraries = [
            has_auto_explain.then_some(AUTO_EXPLAIN),
            has_statistics.then_some(STATEMENT_STATISTICS),
        ];
        Ok(Self {
            allowed_names,
            preloaded_libraries: libraries.into_iter().flatten().collect(),
        })
    }
}

/// Parses one element of `--allowed-extensions`.
pub fn parse_extension_name(text: &str) -> Result<String, String> {
    let name = text.trim().to_ascii_lowercase();
    let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
    match &*name {
        "pgvector" => Ok("vector".to_owned()),
        _ if name.bytes().all(is_name_byte) => Ok(name),
        _ => Err(format!(
            "{text:?} is not the name of an extension; separate names with commas"
        )),
    }
}

fn check_library(name: &str, control_path: &Path, library_directory: &Path) -> anyhow::Result<()> {
    let control = String::from_utf8_lossy(&fs::read(control_path)?).into_owned();
    let module = control
        .lines()
        .filter(|line| line.trim_start().starts_with("module_pathname"))
        .find_map(|line| line.split('\'').nth(1));
    let module = module.unwrap_or(name).trim_start_matches("$libdir/");
    let path = library_directory.join(format!("{}.so", module.trim_end_matches(".so")));
    ensure!(
        !path.try_exists()? || !imports_symbol(&fs::read(&path)?, "RegisterCustomRmgr")?,
        "{} has its own WAL resource manager, whose records the page service cannot replay",
        path.display()
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skips_a_missing_extension_and_refuses_a_resource_manager() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        fs::create_dir(path.join("extension")).unwrap();
        for (name, function) in [
            ("vector", "GenericXLogStart"),
            ("engine", "RegisterCustomRmgr"),
        ] {
            let control = format!("# {name}\nmodule_pathname = '$libdir/{name}-1'\n");
            fs::write(path.join(format!("extension/{name}.control")), control).unwrap();
            let source = format!("void {function}(void); void _PG_init(void) {{ {function}(); }}");
            fs::write(path.join("library.c"), source).unwrap();
            let mut compiler = std::process::Command::new("cc");
            compiler.args([
                "-shared",
                "-fPIC",
                "library.c",
                "-o",
                &format!("{name}-1.so"),
            ]);
            assert!(compiler.current_dir(path).status().unwrap().success());
        }
        let inspect = |list: &str| {
            let names: Result<Vec<_>, _> = list.split(',').map(parse_extension_name).collect();
            Extensions::inspect_files(&names.unwrap(), path, path)
        };
        assert_eq!(
            inspect("PostGIS, pgvector,").unwrap().allowed_names,
            ["vector"]
        );
        let error = format!("{:#}", inspect("vector,engine").unwrap_err());
        assert!(
            error.contains("engine-1.so has its own WAL resource manager"),
            "{error}"
        );
    }
}
