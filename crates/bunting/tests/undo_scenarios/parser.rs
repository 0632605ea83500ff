//! Parses scenario files.

use anyhow::{Context, Result, bail, ensure};
use std::collections::BTreeMap;
use std::path::Path;
use test_cluster::MajorVersion;

#[derive(Clone, Debug)]
pub enum Action {
    Commit(String),
    TargetCommit(String),
    Undo(String),
    RunScript(String),
    Result {
        pointer: String,
        expected: String,
    },
    UndoDuring {
        arguments: String,
        sql: String,
    },
    Conflict(String),
    Refuse {
        arguments: String,
        code: String,
        message: String,
    },
    RefuseScript {
        arguments: String,
        sql: String,
        message: String,
    },
    Query {
        sql: String,
        expected: String,
    },
    Connect(String),
    CompareTwin,
    SkipXids(i64),
    ReuseXid {
        query: String,
        sql: String,
    },
    SetNextOid(u32),
}

#[derive(Clone)]
pub struct Step {
    /// The path and the line number.
    pub location: String,
    pub action: Action,
}

#[derive(Default)]
pub struct Case {
    pub name: String,
    pub steps: Vec<Step>,
    /// Part of the message with which the last step is expected to fail.
    pub known_issue: Option<String>,
}

#[derive(Default)]
pub struct ScenarioFile {
    pub postgres_version: Option<MajorVersion>,
    pub environment: Vec<(String, String)>,
    pub schema_file_name: Option<String>,
    pub cases: Vec<Case>,
}

impl ScenarioFile {
    pub fn advances_counters(&self) -> bool {
        let mut steps = self.cases.iter().flat_map(|case| &case.steps);
        steps.any(|step| {
            matches!(
                step.action,
                Action::SkipXids(_) | Action::ReuseXid { .. } | Action::SetNextOid(_)
            )
        })
    }

    /// Makes the rows from before each case's first target look newer than it, and the later ones older. Also lets
    /// the later objects have lower OIDs.
    pub fn insert_wraparound(&mut self) {
        for steps in self.cases.iter_mut().map(|case| &mut case.steps) {
            let Some(index) = steps
                .iter()
                .position(|it| matches!(it.action, Action::TargetCommit(_)))
            else {
                continue;
            };
            let target = steps[index].clone();
            let skip = Action::SkipXids(3_000_000_000);
            let actions = [
                skip.clone(),
                target.action,
                skip,
                Action::SetNextOid(30_000),
            ];
            let location = target.location;
            steps.splice(
                index..=index,
                actions.map(|action| Step {
                    location: location.clone(),
                    action,
                }),
            );
        }
    }
}

/// A keyword, and the text after it, which includes the continuation lines.
struct Statement<'a> {
    line_number: usize,
    is_step: bool,
    keyword: &'a str,
    text: String,
}

#[derive(Default)]
struct Parser {
    file: ScenarioFile,
    definitions: BTreeMap<String, Case>,
    /// The name of the definition that steps are added to, or `None` for the last case.
    current_definition: Option<String>,
}

/// Parses the concatenation of the files at `paths`.
pub fn parse_files(paths: &[&Path]) -> Result<ScenarioFile> {
    let mut parser = Parser::default();
    for path in paths {
        let text = std::fs::read_to_string(path)?;
        for statement in split_statements(&text) {
            let location = format!("{}:{}", path.display(), statement.line_number);
            let result = if statement.is_step {
                parser.add_step(&statement, &location)
            } else {
                parser.add_declaration(statement)
            };
            result.context(location)?;
        }
        parser.current_definition = None;
    }
    let cases = &parser.file.cases;
    ensure!(!cases.is_empty(), "the file has no case");
    for case in cases {
        ensure!(!case.steps.is_empty(), "case {} has no step", case.name);
    }
    Ok(parser.file)
}

fn split_statements(text: &str) -> Vec<Statement<'_>> {
    let mut statements: Vec<Statement> = Vec::new();
    for (index, line) in text.lines().enumerate() {
        let content = line.trim();
        if content.is_empty() || content.starts_with('#') {
            continue;
        }
        match statements.last_mut() {
            Some(last) if line.starts_with("     ") => last.text += &format!("\n{content}"),
            _ => {
                let (keyword, text) = content.split_once(' ').unwrap_or((content, ""));
                statements.push(Statement {
                    line_number: index + 1,
                    is_step: line.starts_with(' '),
                    keyword,
                    text: text.to_owned(),
                });
            }
        }
    }
    statements
}

impl Parser {
    fn add_declaration(&mut self, statement: Statement) -> Result<()> {
        let (file, text) = (&mut self.file, statement.text);
        match statement.keyword {
            "postgres-version" => {
                file.postgres_version = Some(text.parse().ok().context("unsupported version")?)
            }
            "environment" => file.environment.push(split_text(&text, "=")?),
            "schema" => file.schema_file_name = Some(text),
            "define" => {
                let previous = self.definitions.insert(text.clone(), Case::default());
                ensure!(previous.is_none(), "{text} is already defined");
                self.current_definition = Some(text);
            }
            "case" => {
                let is_unique = file.cases.iter().all(|case| case.name != text);
                ensure!(is_unique, "case {text} already exists");
                file.cases.push(Case {
                    name: text,
                    ..Case::default()
                });
                self.current_definition = None;
            }
            keyword => bail!("unknown declaration {keyword}"),
        }
        Ok(())
    }

    fn add_step(&mut self, statement: &Statement, location: &str) -> Result<()> {
        let text = &statement.text;
        let steps = match statement.keyword {
            "known-issue" => {
                ensure!(
                    self.current_definition.is_none(),
                    "known-issue must be in a case"
                );
                self.get_current_block()?.known_issue = Some(text.clone());
                return Ok(());
            }
            "use" => {
                let definition = self.definitions.get(text);
                definition.context("unknown definition")?.steps.clone()
            }
            keyword => vec![Step {
                location: location.to_owned(),
                action: parse_action(keyword, text.clone())?,
            }],
        };
        self.get_current_block()?.steps.extend(steps);
        Ok(())
    }

    fn get_current_block(&mut self) -> Result<&mut Case> {
        let block = match &self.current_definition {
            Some(name) => self.definitions.get_mut(name),
            None => self.file.cases.last_mut(),
        };
        block.context("a step must follow `case` or `define`")
    }
}

fn parse_action(keyword: &str, text: String) -> Result<Action> {
    Ok(match keyword {
        "commit" => Action::Commit(text),
        "target" => Action::TargetCommit(text),
        "undo" => Action::Undo(text),
        "run-script" => Action::RunScript(text),
        "result" => {
            let (pointer, expected) = split_text(&text, "=>")?;
            Action::Result { pointer, expected }
        }
        "conflict" => Action::Conflict(text),
        "connect" => Action::Connect(text),
        "compare-twin" => Action::CompareTwin,
        "skip-xids" => Action::SkipXids(text.parse()?),
        "set-next-oid" => Action::SetNextOid(text.parse()?),
        "reuse-xid" => {
            let (query, sql) = split_text(&text, "\n")?;
            Action::ReuseXid { query, sql }
        }
        "undo-during" => {
            let (arguments, sql) = split_text(&text, "\n")?;
            Action::UndoDuring { arguments, sql }
        }
        "refuse" => {
            let (arguments, error) = split_text(&text, "=>")?;
            let (code, message) = split_text(&error, ":")?;
            Action::Refuse {
                arguments,
                code,
                message,
            }
        }
        "refuse-script" => {
            let (arguments, remainder) = split_text(&text, "\n")?;
            let (sql, message) = split_text(&remainder, "=>")?;
            Action::RefuseScript {
                arguments,
                sql,
                message,
            }
        }
        "query" => {
            let (sql, expected) = split_text(&text, "=>")?;
            Action::Query { sql, expected }
        }
        _ => bail!("unknown step {keyword}"),
    })
}

/// Splits `text` at the first `separator`, and trims both parts.
fn split_text(text: &str, separator: &str) -> Result<(String, String)> {
    let parts = text.split_once(separator);
    let (left, right) = parts.with_context(|| format!("{separator:?} is missing"))?;
    Ok((left.trim().to_owned(), right.trim().to_owned()))
}
