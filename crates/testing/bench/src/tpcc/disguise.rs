//! TPC-C with nothing in its schema to show what belongs together.

use std::hash::{DefaultHasher, Hash, Hasher};

use anyhow::Result;

use crate::database::Database;

const COLUMN_PREFIXES: [&str; 9] = ["w", "d", "c", "h", "o", "no", "ol", "i", "s"];

/// What the columns are called.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Names {
    Specified,
    Meaningless,
}

impl Names {
    /// SQL that was written with the specified names, in these.
    pub fn spell(self, sql: &str) -> String {
        let is_in_word = |it: char| it == '_' || it.is_ascii_alphanumeric();
        let spell = |piece: &str| {
            let (word, rest) = piece.split_at(piece.trim_end_matches(|it| !is_in_word(it)).len());
            let is_column = word.split_once('_').is_some_and(|it| COLUMN_PREFIXES.contains(&it.0));
            if self == Names::Specified || !is_column {
                return piece.to_owned();
            }
            let mut hasher = DefaultHasher::new();
            word.hash(&mut hasher);
            format!("x{:08x}{rest}", hasher.finish() as u32)
        };
        sql.split_inclusive(|it| !is_in_word(it)).map(spell).collect()
    }
}

/// Renames every column and drops every foreign key. Returns the SQL that brings the names back.
pub async fn disguise(database: &Database) -> Result<String> {
    let (client, mut undo) = (database.connect().await?, String::new());
    let keys = "SELECT table_name::text, constraint_name::text
        FROM information_schema.table_constraints WHERE constraint_type = 'FOREIGN KEY'";
    for row in client.query(keys, &[]).await? {
        let (table, key): (&str, &str) = (row.try_get(0)?, row.try_get(1)?);
        client.batch_execute(&format!("ALTER TABLE {table} DROP CONSTRAINT {key}")).await?;
    }
    let columns = "SELECT table_name::text, column_name::text
        FROM information_schema.columns WHERE table_schema = 'public'";
    for row in client.query(columns, &[]).await? {
        let (table, old): (&str, &str) = (row.try_get(0)?, row.try_get(1)?);
        let new = Names::Meaningless.spell(old);
        client.batch_execute(&format!("ALTER TABLE {table} RENAME {old} TO {new}")).await?;
        undo += &format!("ALTER TABLE {table} RENAME {new} TO {old};");
    }
    Ok(undo)
}
