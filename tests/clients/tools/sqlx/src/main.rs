//! sqlx asks the database for each query's types as this compiles, and for its plan, to learn what may be null.

use sqlx::{PgPool, query, query_scalar};

#[derive(Debug, PartialEq, sqlx::Type)]
#[sqlx(type_name = "status", rename_all = "lowercase")]
enum Status {
    New,
    Paid,
    Sent,
}

#[tokio::main]
async fn main() -> sqlx::Result<()> {
    let pool = PgPool::connect(&std::env::var("DATABASE_URL").unwrap()).await?;
    sqlx::migrate!().run(&pool).await?;
    sqlx::migrate!().run(&pool).await?;

    let mut transaction = pool.begin().await?;
    let insert = query_scalar!("INSERT INTO customer (email) VALUES ($1) RETURNING id", "cy@example.com");
    let id: i64 = insert.fetch_one(&mut *transaction).await?;
    transaction.commit().await?;
    assert_eq!(id, 3);

    let find = query!(r#"SELECT id, tags, status AS "status: Status" FROM purchase WHERE id = ANY($1)"#, &[2, 9][..]);
    let row = find.fetch_one(&pool).await?;
    let found: (i32, Option<Vec<String>>, Status) = (row.id, row.tags, row.status);
    assert_eq!(found, (2, None, Status::Paid));

    // Only the plan says that a key on the outer side of a join may be null.
    let join = query!("SELECT email, p.id FROM customer c LEFT JOIN product p ON p.id = 100 WHERE c.id = 3");
    let row = join.fetch_one(&pool).await?;
    let found: (String, Option<i32>) = (row.email, row.id);
    assert_eq!(found, ("cy@example.com".into(), None));
    Ok(())
}
