//! Functions that PostgreSQL has and we do not. A call of one is unsupported, not misspelt.

/// A star stands for any ending.
const NAMES: &str = "\
    aclexplode acosd array_to_tsvector asind atan2d atand convert cosd cotd cume_dist daterange \
    dense_rank first_value inet_* int4range int8range is_normalized json_populate_* json_to_* \
    jsonb_path_* jsonb_populate_* jsonb_set_lax jsonb_to_* lag last_value lead lo_* normalize \
    nth_value ntile numrange parse_ident percent_rank pg_* phraseto_tsquery plainto_tsquery \
    range_* rank row_number setseed setweight sind tand timeofday to_ascii to_number to_tsquery \
    to_tsvector ts_* tsrange tstzrange unistr websearch_to_tsquery xml* xpath*";

pub fn includes(name: &str) -> bool {
    NAMES.split(' ').any(|entry| match entry.strip_suffix('*') {
        Some(start) => name.starts_with(start),
        None => name == entry,
    })
}
