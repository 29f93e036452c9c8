CREATE TABLE organisations (id bigserial PRIMARY KEY, name text NOT NULL);
CREATE TABLE labels (id bigserial PRIMARY KEY, name text NOT NULL);
CREATE TABLE users (
    id              bigserial PRIMARY KEY,
    organisation_id bigint  NOT NULL REFERENCES organisations,
    email           text    NOT NULL UNIQUE,
    comments_count  integer NOT NULL DEFAULT 0
);
CREATE TABLE projects (
    id              bigserial PRIMARY KEY,
    organisation_id bigint  NOT NULL REFERENCES organisations,
    tasks_count     integer NOT NULL DEFAULT 0
);
CREATE TABLE tasks (
    id             bigserial PRIMARY KEY,
    project_id     bigint  NOT NULL REFERENCES projects,
    label_id       bigint  NOT NULL REFERENCES labels,
    assignee_id    bigint REFERENCES users,
    title          text    NOT NULL DEFAULT 'Look into it',
    comments_count integer NOT NULL DEFAULT 0
);
CREATE TABLE comments (
    id        bigserial PRIMARY KEY,
    task_id   bigint NOT NULL REFERENCES tasks,
    author_id bigint NOT NULL REFERENCES users,
    body      text   NOT NULL DEFAULT 'It works on my machine.'
);
CREATE INDEX ON users (organisation_id);
CREATE INDEX ON projects (organisation_id);
CREATE INDEX ON tasks (project_id);
CREATE INDEX ON tasks (label_id);
CREATE INDEX ON tasks (assignee_id);
CREATE INDEX ON comments (task_id);
CREATE INDEX ON comments (author_id);
INSERT INTO labels (name) SELECT 'label ' || n FROM generate_series(1, 20) n;
