//! The arguments of EXECUTE. A gateway sends them as a query that casts each to its parameter's type, which allows more than EXECUTE does.

use rookery_syntax::ast::NodeEnum;
use rookery_value::cast::CastContext;
use rookery_value::{Error, Result, SqlState};

use super::{Binder, Clause};
use crate::Context;
use crate::ddl::formula::select_in;
use crate::tree::{self, each};

impl Context<'_> {
    /// For such a query, once it has been planned.
    pub async fn admit_arguments(&mut self, query: &crate::Prepared) -> Result<()> {
        let targets = &select_in(query.statement())?.target_list;
        self.look_up(|_, names| {
            let mut binder = Binder::new(names, &[]);
            for (target, number) in each!(ResTarget in targets).zip(1..) {
                let Some(NodeEnum::TypeCast(cast)) = tree::inner(&target.val) else { continue };
                let given = binder.expr(tree::given(cast.arg.as_deref())?, Clause::Argument)?;
                let (wanted, _) = binder.type_name(tree::given(cast.type_name.as_ref())?)?;
                if given.has_subquery() {
                    return Err(Error::unsupported("a subquery in an EXECUTE parameter"));
                }
                if !binder.may_cast(&given, wanted, CastContext::Assignment) {
                    let message = format!(
                        "parameter ${number} of type {} cannot be coerced to the expected type {wanted}",
                        given.ty
                    );
                    return Err(Error::new(SqlState::DATATYPE_MISMATCH, message)
                        .with_hint("You will need to rewrite or cast the expression."));
                }
            }
            Ok(())
        })
        .await
    }
}
