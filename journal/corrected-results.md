# Correcting a result that may be stored

**Problem.** Some immutable functions gave another result than PostgreSQL's: `initcap` and `ILIKE` under an ICU collation, `ts_headline`, the order of `jsonb` under a locale and of rows with a `tsvector`,
and whatever folds case under the locale C. An index or a generated column may hold the former result, so a plain correction loses entries and admits twins.

| option | outcome |
| --- | --- |
| correct the function | Built. Unique indexes kept former results, and took duplicates. Undone |
| correct it with a format, and rewrite each table at its first write (d01854cc) | Built. It overwrote generated columns whose functions had been replaced, missed some indexes, and could bar a table's writes for good. Undone |
| mark new formulas in their stored text | Not built. It is exact, but needs a format, and each place that spells a definition must take the mark out again. A dump would lose it |
| **choose by where the call stands** | Chosen. Nothing stored changes, and no format is needed |

**The rule** is CORRECTED-1 to 3 in `bind/corrected.rs`. A formula keeps the former function. A statement or a view gets another, so no former index serves it.
A function's body is the hard case, since it serves both. To refuse every difference there would break each trigger that tidies a name. So a body is held to both results only if its
words can be reached from an index or a generated column. That may change while a plan is cached, which is harmless: either way it gives PostgreSQL's result or none.

A new formula is refused where that costs little (`initcap`, `ts_headline`). `CHECK (email ILIKE '%@%')` is too common to refuse for a final sigma, so `ILIKE` and `<` keep their former meaning in new formulas too. The mark would close that.

**The locale C.** A `citext` is compared, hashed and made a key with no database at hand, so following C would take a second type. Queries that kept to ASCII would miss the vectors that triggers have stored.
So a database of that locale cannot begin to use the three, and one that has begun goes on. The catalog shows which it is, so that needs no format either.

**Later corrections are plain ones,** since format 15 has every older table read once anyway: stems, JSON paths, SQL/JSON, and a literal's match against a `citext`. That reading marks an index stale,
a check `NOT VALID`, and has a generated column compared. It trusts a table meanwhile, so `catalog/corrections.rs` keeps queries from the indexes that may hold such a result until it has ended.
A search by a query's stems must agree with the stored ones, which ruled out a choice by where the call stands. The gaps: a node of 0.3.0 misses the new stems in a mixed fleet,
a unique index on such a result may admit a twin before the reading, which then reports it, and a `tsvector` that a trigger stored keeps its stems.

**Checked** against PostgreSQL 15.20, with 3,000 random calls each.

| | differed before | after the first correction | now |
| --- | --- | --- | --- |
| `ts_headline`, with repeated operands | 309 | 41, all with `MaxFragments` | 0 |
| `initcap` and `ILIKE`, in five locales | not run | 15, mostly a sigma before a colon | 2, see below |
| `to_char` of numbers | not run | 87: `S` after `V`, and an overflow under `FM` | 0 |

In those two, PostgreSQL took the dot off an initial `İ` under `tr-x-icu`. Asked one of them again in a new session, it kept the dot, as Rookery does.

**Costs,** not measured. An ordering of anonymous rows makes keys, and is no longer sent to other partitions. Under a locale, an index on `jsonb` serves only equality, and a partial index whose predicate has `ILIKE` serves no query.

**Format 15 was too early.** It had been sealed before those corrections, so a table that it had read, or that was made in it, would have stayed trusted with the former results. An audit now counts only from format 16, and one of format 15 is passed over when its table is read. That costs such a table one more reading. The test is `an_audit_from_before_the_corrected_results_does_not_count`.
