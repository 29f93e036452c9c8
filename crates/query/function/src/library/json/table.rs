//! The rows of a JSON_TABLE. Each has the item that every path is at, from which the columns are computed as they are used.

use rookery_value::{Array, Error, Json, Result, SqlState, Type, Typmod, Value, text};

use super::datetime::plain;
use super::path::{find, is_of_data};
use super::query::Query;
use crate::argument::{pure, take};
use crate::library::rows;
use crate::registry::Registry;
use crate::{Call, Context, Rows, limit};

const PATHS_MAX: usize = 100;

pub fn register(r: &mut Registry) {
    // The document, the variables, the paths, their parents, and whether their errors are silent. Then, for each
    // column that can fail, its path and its clauses, and the position of its row's path, its type and its modifier.
    r.set(
        "_pg_json_table_tz(jsonb, jsonb, text[], int4[], bool, text[], int4[]) -> jsonb[]",
        table,
    )
    .stable();
    r.function(
        "_pg_json_table_part(jsonb[], int4) -> jsonb",
        pure!(|row: &Array, at: i64| row.items.get(at as usize).cloned()),
    );
}

/// The paths of a JSON_TABLE, each with the position of the one that it is nested in.
struct Table<'a> {
    call: &'a Call,
    variables: &'a Value,
    paths: Vec<(Value, Option<i64>)>,
    is_silent: bool,
    fallible: Vec<Column<'a>>,
    /// For each path, the item that it is at and the number of that, or NULLs.
    row: Vec<Value>,
    rows: Vec<Value>,
    bytes: usize,
}

/// Its error must come even if nobody uses it, or its row.
struct Column<'a> {
    row_path: usize,
    path: Value,
    query: Query<'a>,
}

fn table(call: &Call, values: &[Value], context: &mut dyn Context) -> Result<Rows> {
    let items = |at: usize| take(values.get(at)).map(|it: &Array| &it.items);
    let (paths, parents) = (items(2)?, items(3)?);
    if paths.len() > PATHS_MAX {
        let message = format!("a JSON_TABLE may have {PATHS_MAX} nested paths");
        return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    let invalid = || Error::new(SqlState::INVALID_PARAMETER_VALUE, "that describes no JSON_TABLE");
    let read = |path: &Value| {
        text::parse(path.as_str().ok_or_else(invalid)?, Type::Jsonpath, context.settings())
    };
    let paths = paths.iter().zip(parents).map(|(path, parent)| Ok((read(path)?, parent.as_int())));
    let paths = paths.collect::<Result<Vec<_>>>()?;
    let mut fallible = Vec::new();
    for ([path, clauses], numbers) in items(5)?.as_chunks().0.iter().zip(items(6)?.as_chunks().0) {
        let [row_path, ty, typmod] = numbers.each_ref().map(|it| it.as_int().unwrap_or(-1));
        let result = Type::all().find(|it| i64::from(it.oid()) == ty).ok_or_else(invalid)?;
        let query = Query {
            clauses: clauses.as_str().ok_or_else(invalid)?,
            result,
            typmod: Typmod(typmod as i32),
        };
        fallible.push(Column { row_path: row_path as usize, path: read(path)?, query });
    }
    let mut table = Table {
        call,
        variables: &values[1],
        row: vec![Value::Null; 2 * paths.len()],
        paths,
        is_silent: take(values.get(4))?,
        fallible,
        rows: Vec::new(),
        bytes: 0,
    };
    if !table.paths.is_empty() {
        table.descend(0, &values[0], context)?;
    }
    Ok(rows(table.rows))
}

impl Table<'_> {
    fn descend(&mut self, at: usize, document: &Value, context: &mut dyn Context) -> Result<()> {
        let inputs = [document.clone(), self.paths[at].0.clone(), self.variables.clone()];
        let found = match find(self.call, &inputs, context) {
            Err(error) if self.is_silent && is_of_data(&error) => Vec::new(),
            found => found?,
        };
        for (item, number) in found.into_iter().zip(1i64..) {
            let (item, before) = (plain(item).into_value()?, self.rows.len());
            self.bytes += item.memory_bytes() + size_of_val(&self.row[..]);
            limit::check_bytes(self.bytes)?;
            for column in self.fallible.iter().filter(|it| it.row_path == at) {
                let inputs = [item.clone(), column.path.clone(), self.variables.clone()];
                column.query.answer(self.call, &inputs, context)?;
            }
            (self.row[2 * at], self.row[2 * at + 1]) =
                (item.clone(), Json::Number(number.into()).into_value()?);
            for nested in at + 1..self.paths.len() {
                if self.paths[nested].1 == Some(at as i64) {
                    self.descend(nested, &item, context)?;
                }
            }
            if self.rows.len() == before {
                self.rows.push(Value::array(Type::Jsonb, self.row.clone()));
            }
        }
        self.row[2 * at..][..2].fill(Value::Null);
        Ok(())
    }
}
