-- load
CREATE TABLE account (id int PRIMARY KEY, name text NOT NULL, plan text NOT NULL);
CREATE TABLE agent (id uuid PRIMARY KEY, account_id int NOT NULL, name text NOT NULL, manager_id uuid);
CREATE TABLE ticket (account_id int, number int, agent_id uuid, state text NOT NULL, priority smallint NOT NULL, subject text NOT NULL,
    updated_at timestamp NOT NULL, deleted_at timestamp, fields jsonb NOT NULL, PRIMARY KEY (account_id, number));
CREATE TABLE message (account_id int, number int, position int, is_public boolean NOT NULL, minutes int, body text NOT NULL,
    PRIMARY KEY (account_id, number, position));
CREATE TABLE ticket_label (account_id int, number int, label text, PRIMARY KEY (account_id, number, label));
CREATE TABLE job (id bigint PRIMARY KEY, run_at timestamp NOT NULL, is_done boolean NOT NULL);
INSERT INTO account SELECT g, 'account ' || g, (ARRAY['free', 'team', 'large'])[g % 3 + 1] FROM generate_series(1, 100) g;
INSERT INTO agent SELECT md5(g::text)::uuid, g % 100 + 1, 'agent ' || g, CASE WHEN g > 1 THEN md5((g / 2)::text)::uuid END
    FROM generate_series(1, {rows} / 200) g;
INSERT INTO ticket SELECT (g * 7919 % 1009) * (g * 7919 % 1009) / 10181 + 1, g, CASE WHEN g % 9 > 0 THEN md5((g * 31 % ({rows} / 200) + 1)::text)::uuid END,
    CASE WHEN g % 17 = 0 THEN 'open' WHEN g % 29 = 0 THEN 'waiting' ELSE 'closed' END, g % 5, 'About ' || md5(g::text),
    '2025-01-01'::timestamp + g * 104729 % 30000001 * interval '1 second', CASE WHEN g % 50 = 0 THEN '2026-01-01'::timestamp END,
    jsonb_build_object('channel', (ARRAY['mail', 'chat', 'phone'])[g % 3 + 1], 'device', jsonb_build_object('serial', g / 3))
    FROM generate_series(1::int8, {rows} * 3 / 20) g;
INSERT INTO message SELECT account_id, number, g, (number + g) % 4 > 0, nullif((number * g) % 60, 0), 'We have looked into ' || md5((number + g)::text)
    FROM ticket, generate_series(1, number % 7 + 1) g;
INSERT INTO ticket_label SELECT account_id, number, 'label' || (number * g % 40 + 40 * g) FROM ticket, generate_series(1, number % 3) g;
INSERT INTO job SELECT g, '2025-01-01'::timestamp + g * interval '1 second', g % 100 > 0 FROM generate_series(1, {rows} / 10) g;
CREATE INDEX ON agent (account_id);
CREATE INDEX ON agent (manager_id);
CREATE INDEX ON ticket (account_id, updated_at DESC) WHERE deleted_at IS NULL;
CREATE INDEX ON ticket (account_id, state);
CREATE INDEX ON ticket (agent_id, updated_at);
CREATE INDEX ON ticket USING gin (fields jsonb_path_ops);
CREATE INDEX ON ticket_label (account_id, label);
CREATE INDEX ON job (run_at) WHERE NOT is_done

-- a ticket with its messages
SELECT * FROM ticket t JOIN message m USING (account_id, number) WHERE account_id = 1 AND number = 1009 ORDER BY position

-- an account's inbox
SELECT t.*, a.name FROM ticket t LEFT JOIN agent a ON a.id = t.agent_id WHERE t.account_id = 1 AND deleted_at IS NULL ORDER BY updated_at DESC LIMIT 30

-- open tickets by priority
SELECT * FROM ticket WHERE account_id = 2 AND state IN ('open', 'waiting') ORDER BY priority DESC, number LIMIT 30

-- an inbox with counts of messages
SELECT t.number, t.subject, count(m.position) FROM ticket t LEFT JOIN message m USING (account_id, number) WHERE t.account_id = 1
GROUP BY t.account_id, t.number ORDER BY t.number DESC LIMIT 30

-- an inbox with the last message
SELECT t.number, m.body FROM ticket t, LATERAL (SELECT body FROM message WHERE (account_id, number) = (t.account_id, t.number) ORDER BY position DESC LIMIT 1) m
WHERE t.account_id = 3 AND deleted_at IS NULL ORDER BY updated_at DESC LIMIT 30

-- the counts of an inbox's tabs
SELECT state, count(*) FROM ticket WHERE account_id = 1 GROUP BY state

-- a dashboard of filtered counts
SELECT count(*) FILTER (WHERE agent_id IS NULL), count(*) FILTER (WHERE priority > 2), min(updated_at) FROM ticket WHERE account_id = 2

-- tickets with a label
SELECT t.number, t.subject FROM ticket t WHERE account_id = 1
AND EXISTS (SELECT FROM ticket_label l WHERE l.account_id = t.account_id AND l.number = t.number AND l.label = 'label47')

-- open tickets without a public message
SELECT number FROM ticket t WHERE account_id = 1 AND state = 'open'
AND NOT EXISTS (SELECT FROM message m WHERE m.account_id = t.account_id AND m.number = t.number AND is_public)

-- an agent's or an account's waiting tickets
SELECT number FROM ticket WHERE agent_id = md5('7')::uuid OR account_id = 50 AND state = 'waiting'

-- tickets by a nested field
SELECT number, subject FROM ticket WHERE fields @> '{"device": {"serial": {key}}}'

-- tickets by channel
SELECT fields ->> 'channel', count(*) FROM ticket GROUP BY 1

-- each agent's latest ticket
SELECT DISTINCT ON (a.id) a.id, t.number FROM agent a JOIN ticket t ON t.agent_id = a.id WHERE a.account_id = 5 ORDER BY a.id, t.updated_at DESC

-- those who report to an agent
WITH RECURSIVE team AS (SELECT id, name FROM agent WHERE id = md5('40')::uuid UNION ALL SELECT a.id, a.name FROM agent a JOIN team ON a.manager_id = team.id)
SELECT name FROM team

-- the next ticket's number
SELECT max(number) + 1 FROM ticket WHERE account_id = 4

-- time spent by plan
SELECT a.plan, count(*), sum(m.minutes) FROM account a JOIN message m ON m.account_id = a.id GROUP BY 1

-- time spent by state
SELECT t.state, sum(m.minutes) FROM ticket t JOIN message m USING (account_id, number) GROUP BY 1

-- time spent by an account's agents
SELECT a.name, sum(m.minutes) FROM ticket t JOIN message m USING (account_id, number) JOIN agent a ON a.id = t.agent_id WHERE t.account_id = 2 GROUP BY 1

-- the longest conversations
SELECT account_id, number, sum(minutes) FROM message GROUP BY 1, 2 HAVING sum(minutes) > 380

-- searching messages
SELECT number, position FROM message WHERE account_id = 1 AND body LIKE '%abcd%'

-- ranking agents
SELECT agent_id, rank() OVER (ORDER BY count(*) DESC) FROM ticket WHERE state = 'open' GROUP BY 1 ORDER BY 2, 1 LIMIT 20

-- all labels in use
SELECT DISTINCT label FROM ticket_label

-- claiming jobs
BEGIN; UPDATE job SET is_done = true WHERE id IN (SELECT id FROM job WHERE NOT is_done ORDER BY run_at LIMIT 5 FOR UPDATE SKIP LOCKED) RETURNING id <= 500; ROLLBACK
