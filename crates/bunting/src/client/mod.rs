//! Commands that call the REST API.

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {}

#[derive(clap::Subcommand)]
pub enum NodeCommand {}

pub async fn run_command(command: Command, _output: Output) -> anyhow::Result<()> {
    match command {}
}

pub async fn run_node_command(command: NodeCommand, _output: Output) -> anyhow::Result<()> {
    match command {}
}
