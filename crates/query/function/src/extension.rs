//! The extensions that are built in. Their functions are entries like any other, and whoever has the
//! catalog keeps them from a tenant that has not said CREATE EXTENSION.

pub struct Extension {
    pub name: &'static str,
    pub version: &'static str,
    pub comment: &'static str,
    /// As PostgreSQL has them. Those without an entry are not supported.
    functions: &'static str,
}

pub const ALL: &[Extension] = &[
    Extension {
        name: "btree_gin",
        version: "1.3",
        comment: "support for indexing common datatypes in GIN",
        functions: "",
    },
    Extension {
        name: "btree_gist",
        version: "1.7",
        comment: "support for indexing common datatypes in GiST",
        functions: "",
    },
    Extension {
        name: "citext",
        version: "1.6",
        comment: "data type for case-insensitive character strings",
        functions: "citext",
    },
    Extension {
        name: "hstore",
        version: "1.8",
        comment: "data type for storing sets of (key, value) pairs",
        functions: "akeys avals defined delete each exist hstore hstore_to_array hstore_to_json \
            hstore_to_json_loose hstore_to_jsonb hstore_to_jsonb_loose hstore_to_matrix \
            populate_record skeys slice svals",
    },
    Extension {
        name: "ltree",
        version: "1.2",
        comment: "data type for hierarchical tree-like structures",
        functions: "index lca ltree2text nlevel subltree subpath text2ltree",
    },
    Extension {
        name: "pg_trgm",
        version: "1.6",
        comment: "text similarity measurement and index searching based on trigrams",
        functions: "set_limit show_limit show_trgm similarity strict_word_similarity \
            word_similarity",
    },
    Extension {
        name: "pgcrypto",
        version: "1.3",
        comment: "cryptographic functions",
        functions: "armor crypt dearmor decrypt decrypt_iv digest encrypt encrypt_iv \
            gen_random_bytes gen_random_uuid gen_salt hmac pgp_key_id pgp_pub_decrypt \
            pgp_pub_decrypt_bytea pgp_pub_encrypt pgp_pub_encrypt_bytea pgp_sym_decrypt \
            pgp_sym_decrypt_bytea pgp_sym_encrypt pgp_sym_encrypt_bytea",
    },
    Extension {
        name: "unaccent",
        version: "1.1",
        comment: "text search dictionary that removes accents",
        functions: "unaccent",
    },
    Extension {
        name: "uuid-ossp",
        version: "1.1",
        comment: "generate universally unique identifiers (UUIDs)",
        functions: "uuid_generate_v1 uuid_generate_v1mc uuid_generate_v3 uuid_generate_v4 \
            uuid_generate_v5 uuid_nil uuid_ns_dns uuid_ns_oid uuid_ns_url uuid_ns_x500",
    },
    Extension {
        name: "vector",
        version: "0.8.1",
        comment: "vector data type and ivfflat and hnsw access methods",
        functions: "binary_quantize cosine_distance hamming_distance inner_product jaccard_distance \
            l1_distance l2_distance l2_norm l2_normalize subvector vector_dims vector_norm",
    },
];

/// The types of these extensions that are not supported.
pub const ABSENT_TYPES: [(&str, &str); 3] =
    [("ltree", "ltxtquery"), ("vector", "halfvec"), ("vector", "sparsevec")];

/// That of an operator on text, or on arrays of paths. Those on an extension's own types need no telling.
pub fn of_operator(call: &crate::Call) -> Option<&'static Extension> {
    let is_of_trigrams = call.arguments == [rookery_value::Type::Text; 2]
        && (call.name().contains('%') || call.name().contains("<->"));
    let mut items = call.signature().parameter_types().flatten().filter_map(|ty| ty.element());
    named("pg_trgm")
        .filter(|_| is_of_trigrams)
        .or_else(|| named(items.find_map(|ty| ty.extension())?))
}

pub fn named(name: &str) -> Option<&'static Extension> {
    ALL.iter().find(|extension| extension.name == name)
}

pub fn of_function(name: &str) -> Option<&'static Extension> {
    ALL.iter().find(|extension| extension.functions.split_ascii_whitespace().any(|own| own == name))
}

impl Extension {
    /// Nodes that know only earlier formats lack it.
    pub fn first_format(&self) -> u8 {
        if matches!(self.name, "ltree" | "vector") { 14 } else { 1 }
    }

    /// Whether a function of its own is there without it too.
    pub fn shares(&self, function: &str) -> bool {
        function == "gen_random_uuid"
    }
}
