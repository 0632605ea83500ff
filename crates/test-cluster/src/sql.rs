//! PostgreSQL connections and queries.

use std::path::PathBuf;

use pg_installation::{find_installation, get_test_version};
use tokio_postgres::{Client, Error, NoTls, SimpleQueryMessage};

pub async fn try_connect(url: &str) -> Result<Client, Error> {
    let (client, connection) = tokio_postgres::connect(url, NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

pub async fn connect_client(url: &str) -> Client {
    let result = try_connect(url).await;
    result.unwrap_or_else(|error| panic!("cannot connect to {url}: {error:?}"))
}

/// Runs one or more statements, and returns their rows as text. NULL is `"NULL"`.
pub async fn query_rows(client: &Client, sql: &str) -> Vec<Vec<String>> {
    let messages = client.simple_query(sql).await;
    let messages = messages.unwrap_or_else(|error| panic!("{sql}: {error:?}"));
    let rows = messages.into_iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) => {
            let values = (0..row.len()).map(|index| row.get(index).unwrap_or("NULL"));
            Some(values.map(str::to_owned).collect())
        }
        _ => None,
    });
    rows.collect()
}

/// Returns the only value of a query's result, as text.
pub async fn query_text(client: &Client, sql: &str) -> String {
    let mut values = query_rows(client, sql).await.concat();
    assert_eq!(values.len(), 1, "{sql} must return one value");
    values.remove(0)
}

/// Returns the only value of a query's result, which may have any numeric type.
pub async fn query_i64(client: &Client, sql: &str) -> i64 {
    let text = query_text(client, sql).await;
    text.parse()
        .unwrap_or_else(|_| panic!("{sql} returned {text}, not an integer"))
}

/// Returns the path of a PostgreSQL program, such as `pgbench`.
pub fn get_postgres_program(name: &str) -> PathBuf {
    let installation = find_installation(&[], Some(get_test_version()));
    installation.unwrap().get_program(name)
}
