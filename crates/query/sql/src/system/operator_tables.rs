//! Operators and aggregates. No functions of `pg_proc` stand behind the built-in ones, so those columns are zero.

use rookery_budget::Lazy;
use rookery_function::{Signature, is_aggregate, is_ordered_set, signatures};
use rookery_value::Type;

use super::builtin::{PROCEDURES, declared};
use super::{SystemTable, oid_of_operator_function, procedure_oids, values, whole};
use crate::catalog::Oid;

static OPERATORS: Lazy<Vec<(Oid, &Signature)>> = Lazy::new(|| {
    let is_operator = |it: &&Signature| !it.name.contains(char::is_alphabetic);
    let all = Vec::from_iter(signatures().filter(is_operator));
    let titles = Vec::from_iter(all.iter().map(|it| format!("{}{:?}", it.name, operands(it))));
    procedure_oids::assign(&titles).into_iter().zip(all).collect()
});

/// A prefix operator has none on the left.
fn operands(operator: &Signature) -> [u32; 2] {
    operator.parameter_types().fold([0; 2], |[_, left], ty| [left, declared(ty).oid()])
}

/// That of an operator which needs no extension, by the oids of its operands' types.
pub(super) fn oid_of(symbol: &str, types: [u32; 2]) -> Option<Oid> {
    let is_plain =
        |it: &Signature| it.parameter_types().flatten().all(|ty| ty.extension().is_none());
    OPERATORS
        .iter()
        .find(|(_, it)| it.name == symbol && operands(it) == types && is_plain(it))
        .map(|it| it.0)
}

pub fn tables() -> Vec<SystemTable> {
    vec![
        whole(
            2617,
            "pg_operator",
            "oid oid, oprname name, oprnamespace oid = 11, oprowner oid = 10, oprkind char, oprcanmerge bool,
             oprcanhash bool, oprleft oid, oprright oid, oprresult oid, oprcom oid = 0, oprnegate oid = 0,
             oprcode regproc = 0, oprrest regproc = 0, oprjoin regproc = 0",
            |context, sheet| {
                for &(oid, operator) in OPERATORS.iter() {
                    let ([left, right], is_equality) = (operands(operator), operator.name == "=");
                    let types = Vec::from_iter(operator.parameter_types().map(|it| it.unwrap_or(Type::Unknown)));
                    let function = oid_of_operator_function(operator.name, &types);
                    let has_type = |&ty: &Type| ty.extension().is_none() || context.names().extension_schema(ty).is_some();
                    if types.iter().all(has_type) && function.is_none_or(|it| context.catalog().extension_function(it).is_some()) {
                        let (kind, result) = (if left == 0 { "l" } else { "b" }, declared(operator.result_type()).oid());
                        sheet.push(values![oid, operator.name, kind, is_equality, is_equality, left, right, result]);
                    }
                }
            },
        ),
        whole(
            2600,
            "pg_aggregate",
            "aggfnoid regproc, aggkind char, aggnumdirectargs int2, aggtransfn regproc = 0, aggfinalfn regproc = 0,
             aggcombinefn regproc = 0, aggserialfn regproc = 0, aggdeserialfn regproc = 0, aggmtransfn regproc = 0,
             aggminvtransfn regproc = 0, aggmfinalfn regproc = 0, aggfinalextra bool = f, aggmfinalextra bool = f,
             aggfinalmodify char = r, aggmfinalmodify char = r, aggsortop oid = 0, aggtranstype oid = 2281, aggtransspace int4 = 0,
             aggmtranstype oid = 0, aggmtransspace int4 = 0, agginitval text = null, aggminitval text = null",
            |context, sheet| {
                for aggregate in PROCEDURES.iter().filter(|it| is_aggregate(&it.name)) {
                    let (kind, direct) = match is_ordered_set(&aggregate.name) {
                        true => ("o", aggregate.parameters.len() as i64 - 1),
                        false => ("n", 0),
                    };
                    sheet.push(values![aggregate.oid, kind, direct]);
                }
                for routine in context.catalog().routines() {
                    let Some(own) = &routine.aggregation else { continue };
                    let [finish, combine] = [own.finish, own.combine].map(|it| it.unwrap_or(Oid(0)));
                    sheet.push(values![routine.oid, "n", 0]);
                    sheet.amend(
                        "aggtransfn aggfinalfn aggcombinefn aggfinalextra aggtranstype agginitval",
                        values![own.step, finish, combine, own.has_extra, own.state.oid(), own.initial.as_deref()],
                    );
                }
            },
        ),
    ]
}
