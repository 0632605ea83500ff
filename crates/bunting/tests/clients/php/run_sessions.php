<?php
// Usage: run_sessions.php STEPS_FILE
// Runs the steps that pooled_sessions.rs generates, and prints one result for each.

function open_connection(string $url): PDO
{
    $parts = parse_url($url);
    parse_str($parts['query'] ?? '', $query);
    $options = $query['options'] ?? '';
    $source = "pgsql:host={$parts['host']};port={$parts['port']};dbname=app;options='$options'";
    return new PDO($source, rawurldecode($parts['user']), rawurldecode($parts['pass']));
}

// With a libpq before 17, PDO ends each statement with SQL's DEALLOCATE, and ignores the result.
function run_prepared(PDO $connection, string $sql, array $parameter_lists): array
{
    $statement = $connection->prepare(preg_replace('/\$\d/', '?', $sql));
    $execute = fn (array $parameters) => [$statement->execute($parameters), $statement->fetchAll()];
    return array_map($execute, $parameter_lists);
}

function run_step(?PDO &$connection, array $step): mixed
{
    $format_line = fn (int $key) => "$key\t" . str_repeat('x', 1000);
    return match ($step['action']) {
        'connect' => $connection = open_connection($step['url']),
        'simple' => $connection->exec($step['sql']),
        'prepared' => run_prepared($connection, $step['sql'], [$step['parameters']]),
        'pipeline' => run_prepared($connection, $step['sql'], $step['parameters']),
        'copy' => $connection->pgsqlCopyFromArray('items', array_map($format_line, $step['keys'])),
    };
}

$sessions = [];
foreach (json_decode(file_get_contents($argv[1]), true) as $step) {
    try {
        echo json_encode(run_step($sessions[$step['session']], $step)), "\n";
    } catch (PDOException $error) {
        echo "error {$error->getCode()}\n";
        // Its trace holds the statement, whose DEALLOCATE must not wait for another session's transaction.
        unset($error);
    }
}
