//! Runs each scenario in a child process, and checks that process's exit code.

use std::{future::pending, process::Command};
use tasks::{
    CRITICAL_FAILURE_EXIT_CODE, catch_panic, spawn_critical_loop, spawn_critical_task,
    spawn_critical_thread,
};

const SCENARIO_VARIABLE: &str = "TASKS_TEST_SCENARIO";

fn raise_panic() {
    panic!("injected panic");
}

async fn run_scenario(scenario: &str) {
    match scenario {
        "loop panics" => spawn_critical_loop("loop", async { raise_panic() }),
        "loop returns" => spawn_critical_loop("loop", async {}),
        "task panics" => drop(spawn_critical_task("task", async { raise_panic() })),
        "thread panics" => spawn_critical_thread("thread".into(), raise_panic).unwrap(),
        "thread returns" => spawn_critical_thread("thread".into(), || {}).unwrap(),
        "no critical failure" => {
            spawn_critical_loop("dropped with the runtime", pending::<()>());
            assert_eq!(spawn_critical_task("task", async { 7 }).await.unwrap(), 7);
            let cancelled = spawn_critical_task("task", pending::<()>());
            cancelled.abort();
            assert!(cancelled.await.unwrap_err().is_cancelled());
            let result = catch_panic("the request", async { raise_panic() }).await;
            assert_eq!(result.unwrap_err().to_string(), "the request panicked");
            return;
        }
        _ => unreachable!("unknown scenario {scenario}"),
    }
    pending().await
}

#[tokio::test]
async fn only_a_critical_failure_ends_the_process() {
    if let Ok(scenario) = std::env::var(SCENARIO_VARIABLE) {
        return run_scenario(&scenario).await;
    }
    for (scenario, expected_code) in [
        ("loop panics", CRITICAL_FAILURE_EXIT_CODE),
        ("loop returns", CRITICAL_FAILURE_EXIT_CODE),
        ("task panics", CRITICAL_FAILURE_EXIT_CODE),
        ("thread panics", CRITICAL_FAILURE_EXIT_CODE),
        ("thread returns", CRITICAL_FAILURE_EXIT_CODE),
        ("no critical failure", 0),
    ] {
        let output = Command::new(std::env::current_exe().unwrap())
            .env(SCENARIO_VARIABLE, scenario)
            .output()
            .unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "{scenario}");
    }
}
