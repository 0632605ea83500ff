-- The writes of pgbench's tpcb-like script, without a round trip for each statement.
CREATE PROCEDURE run_transfers(scale integer, transaction_count integer) LANGUAGE plpgsql AS $$
DECLARE
    account_id integer;
    teller_id integer;
    branch_id integer;
    amount integer;
BEGIN
    FOR transaction_number IN 1..transaction_count LOOP
        account_id := 1 + floor(random() * 100000 * scale);
        teller_id := 1 + floor(random() * 10 * scale);
        branch_id := 1 + floor(random() * scale);
        amount := random() * 10000 - 5000;
        UPDATE pgbench_accounts SET abalance = abalance + amount WHERE aid = account_id;
        UPDATE pgbench_tellers SET tbalance = tbalance + amount WHERE tid = teller_id;
        UPDATE pgbench_branches SET bbalance = bbalance + amount WHERE bid = branch_id;
        INSERT INTO pgbench_history VALUES (teller_id, branch_id, account_id, amount, clock_timestamp());
        COMMIT;
    END LOOP;
END $$;
