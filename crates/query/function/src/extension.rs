//! The extensions that are built in. Their functions are entries like any other, and whoever has the
//! catalog keeps them from a tenant that has not said CREATE EXTENSION.

pub struct Extension {
    pub name: &'static str,
    pub version: &'static str,
    pub comment: &'static str,
    functions: &'static str,
}

pub const ALL: &[Extension] = &[];

pub fn named(name: &str) -> Option<&'static Extension> {
    ALL.iter().find(|extension| extension.name == name)
}

pub fn of_function(name: &str) -> Option<&'static Extension> {
    ALL.iter().find(|extension| extension.functions.split_ascii_whitespace().any(|own| own == name))
}

impl Extension {
    /// Whether a function of its own is there without it too.
    pub fn shares(&self, function: &str) -> bool {
        function == "gen_random_uuid"
    }
}
