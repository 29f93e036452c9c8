-- A schema with one of everything that the catalog describes.
create schema audit;
comment on schema audit is 'Who did what';
create sequence ticket as integer start 100 increment 5 cycle;
create table customer (
    id serial primary key,
    email varchar(80) not null unique,
    "Nick Name" text default 'anon' check ("Nick Name" <> ''),
    gone int,
    tier char(2) default 'aa',
    tags text[] default '{}',
    joined timestamptz(3) not null default now(),
    token uuid default gen_random_uuid(),
    profile jsonb default '{"a":1}',
    active boolean default true
);
alter table customer drop column gone;
create table purchase (
    id bigint generated always as identity (start 10),
    line smallint,
    customer_id int not null references customer on delete cascade deferrable initially deferred,
    ticket int default nextval('ticket'),
    price numeric(8, 2) default 0 check (price >= 0 and price < 1000.5),
    quantity int default -1 check (quantity between -1 and 100),
    total numeric generated always as (price * quantity + 1) stored,
    state varchar(10) default 'new' check (state in ('new', 'paid')),
    due date default current_date,
    primary key (id, line),
    constraint sensible check (due is null or not (quantity = 0) or lower(state) like 'p%'),
    constraint one_ticket unique nulls not distinct (ticket, line)
);
create table audit.event (
    at timestamp default current_timestamp,
    purchase_id bigint,
    line smallint,
    weight float8 default 1.5,
    foreign key (line, purchase_id) references purchase (line, id) match full on update set null
);
alter table audit.event add constraint heavy check (weight > 0) not valid;
create index on purchase (customer_id, due desc) include (price);
create unique index by_email on customer (lower(email), (id + 1) nulls first) where active and id > 0;
create view spending (who, spent) as select customer_id, sum(price) from purchase group by 1;
comment on table customer is 'People who buy';
comment on column customer.email is 'Verified';
comment on index by_email is 'Ignores case';
comment on constraint sensible on purchase is 'Mostly';
create type mood as enum ('sad', 'it''s fine', 'glad');
comment on type mood is 'How it went';
create table review (
    customer_id int references customer,
    mood mood not null default 'it''s fine' check (mood <> 'sad' or customer_id is null),
    earlier mood[] default '{sad}',
    title varchar(40) collate "C",
    origin inet,
    facts jsonb
) with (fillfactor = 90);
create index review_title_like on review (title varchar_pattern_ops) with (fillfactor = 80) where mood = 'glad';
create index on review using gin (facts jsonb_path_ops);
create materialized view moods as
    select mood, count(*), jsonb_extract_path_text(max(facts::text)::jsonb, 'a') as fact
    from review where mood > 'sad' group by rollup (mood);
create unique index on moods (mood);
