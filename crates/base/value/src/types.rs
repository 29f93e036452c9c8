//! The table of types. A new type is a line here, and an arm in each format that it differs in.
//!
//! A type is serialized as its OID, so the order of the table is free to change. A tenant's enum is
//! known here by its OID alone, which is even; the next one is that of its arrays. The rows of a
//! relation have the relation's OID, which does not tell them from an enum, so they are serialized
//! with [`ROW_BIT`].

use std::fmt;

use serde::{Deserialize, Serialize};

/// Types of one category convert among themselves when an expression mixes them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[repr(u8)]
pub enum Category {
    Array = b'A',
    Boolean = b'B',
    Composite = b'C',
    DateTime = b'D',
    Enum = b'E',
    Network = b'I',
    Numeric = b'N',
    Pseudo = b'P',
    Range = b'R',
    String = b'S',
    Timespan = b'T',
    User = b'U',
    Bits = b'V',
    Unknown = b'X',
    Internal = b'Z',
}

impl Category {
    /// `pg_type.typcategory`.
    pub fn code(self) -> char {
        char::from(self as u8)
    }
}

struct Entry {
    oid: u32,
    /// Zero if there are no arrays of it.
    array_oid: u32,
    length: i16,
    category: Category,
    name: &'static str,
    array_name: &'static str,
    sql_name: &'static str,
}

const FIRST_ENUM: u32 = 16384;
const ENUM: Entry = Entry {
    oid: 3500,
    array_oid: 2277,
    length: 4,
    category: Category::Enum,
    name: "anyenum",
    array_name: "anyarray",
    sql_name: "anyenum",
};

/// Set in the serialized form of a row type.
const ROW_BIT: u32 = 1 << 31;
const ROW: Entry = Entry {
    oid: 2249,
    array_oid: 2287,
    length: -1,
    category: Category::Composite,
    name: "record",
    array_name: "_record",
    sql_name: "record",
};

macro_rules! types {
    ($($ty:ident $oid:literal $array_oid:literal, $length:literal $category:ident
       $name:literal $sql_name:literal;)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
        #[serde(into = "u32", try_from = "u32")]
        pub enum Type {
            $($ty,)*
            Enum(u32),
                        Array(Element),
            /// The rows of a table or a view, or a composite type, by the OID of that relation.
            Row(u32),
        }

        /// Any type but an array.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
        pub enum Element {
            $($ty,)*
            Enum(u32),
            /// The rows of a table or a view, or a composite type, by the OID of that relation.
            Row(u32),
        }

        /// The places in `ENTRIES`.
        enum Place {
            $($ty,)*
        }

        impl Element {
            pub const fn ty(self) -> Type {
                match self {
                    $(Element::$ty => Type::$ty,)*
                    Element::Enum(oid) => Type::Enum(oid),
                    Element::Row(oid) => Type::Row(oid),
                }
            }

            const fn entry(self) -> &'static Entry {
                match self {
                    $(Element::$ty => &ENTRIES[Place::$ty as usize],)*
                    Element::Enum(_) => &ENUM,
                    Element::Row(_) => &ROW,
                }
            }
        }

        impl Type {
            const SCALARS: &[Type] = &[$(Type::$ty,)*];

            const fn base(self) -> Element {
                match self {
                    $(Type::$ty => Element::$ty,)*
                    Type::Enum(oid) => Element::Enum(oid),
                    Type::Row(oid) => Element::Row(oid),
                    Type::Array(element) => element,
                }
            }

            pub const fn from_oid(oid: u32) -> Option<Type> {
                match oid {
                    $($oid => Some(Type::$ty),)*
                    $(_ if oid == $array_oid && oid != 0 => Some(Type::Array(Element::$ty)),)*
                    FIRST_ENUM.. if oid % 2 == 0 => Some(Type::Enum(oid)),
                    FIRST_ENUM.. => Some(Type::Array(Element::Enum(oid - 1))),
                    _ => None,
                }
            }
        }

        const ENTRIES: &[Entry] = &[$(Entry {
            oid: $oid,
            array_oid: $array_oid,
            length: $length,
            category: Category::$category,
            name: $name,
            array_name: concat!("_", $name),
            sql_name: $sql_name,
        },)*];
    };
}

types! {
    // variant    oid  array  length category name           name in SQL
    Unknown       705     0,  -2 Unknown  "unknown"      "unknown";
    Bool           16  1000,   1 Boolean  "bool"         "boolean";
    Int2           21  1005,   2 Numeric  "int2"         "smallint";
    Int4           23  1007,   4 Numeric  "int4"         "integer";
    Int8           20  1016,   8 Numeric  "int8"         "bigint";
    Float4        700  1021,   4 Numeric  "float4"       "real";
    Float8        701  1022,   8 Numeric  "float8"       "double precision";
    Numeric      1700  1231,  -1 Numeric  "numeric"      "numeric";
    Text           25  1009,  -1 String   "text"         "text";
    Varchar      1043  1015,  -1 String   "varchar"      "character varying";
    Bpchar       1042  1014,  -1 String   "bpchar"       "character";
    Name           19  1003,  64 String   "name"         "name";
    Char           18  1002,   1 Internal "char"         "\"char\"";
    Oid            26  1028,   4 Numeric  "oid"          "oid";
    Regclass     2205  2210,   4 Numeric  "regclass"     "regclass";
    Regtype      2206  2211,   4 Numeric  "regtype"      "regtype";
    Regproc        24  1008,   4 Numeric  "regproc"      "regproc";
    Regprocedure 2202  2207,   4 Numeric  "regprocedure" "regprocedure";
    Regrole      4096  4097,   4 Numeric  "regrole"      "regrole";
    Regnamespace 4089  4090,   4 Numeric  "regnamespace" "regnamespace";
    Xid8         5069   271,   8 User     "xid8"         "xid8";
    PgLsn        3220  3221,   8 User     "pg_lsn"       "pg_lsn";
    Bytea          17  1001,  -1 User     "bytea"        "bytea";
    Uuid         2950  2951,  16 User     "uuid"         "uuid";
    Inet          869  1041,  -1 Network  "inet"         "inet";
    Cidr          650   651,  -1 Network  "cidr"         "cidr";
    Date         1082  1182,   4 DateTime "date"         "date";
    Time         1083  1183,   8 DateTime "time"         "time without time zone";
    Timetz       1266  1270,  12 DateTime "timetz"       "time with time zone";
    Timestamp    1114  1115,   8 DateTime "timestamp"    "timestamp without time zone";
    Timestamptz  1184  1185,   8 DateTime "timestamptz"  "timestamp with time zone";
    Interval     1186  1187,  16 Timespan "interval"     "interval";
    Json          114   199,  -1 User     "json"         "json";
    Jsonb        3802  3807,  -1 User     "jsonb"        "jsonb";
    Void         2278     0,   4 Pseudo   "void"         "void";
    Record       2249  2287,  -1 Pseudo   "record"       "record";
    Int2Vector     22     0,  -1 Array    "int2vector"   "int2vector";
    OidVector      30     0,  -1 Array    "oidvector"    "oidvector";
    Bit          1560  1561,  -1 Bits     "bit"          "bit";
    Varbit       1562  1563,  -1 Bits     "varbit"       "bit varying";
    Jsonpath     4072  4073,  -1 User     "jsonpath"     "jsonpath";
    Tsvector     3614  3643,  -1 User     "tsvector"     "tsvector";
    Tsquery      3615  3645,  -1 User     "tsquery"      "tsquery";
    Regconfig    3734  3735,   4 User     "regconfig"    "regconfig";
    Citext      15000 15001,  -1 String   "citext"       "citext";
    Hstore      15002 15003,  -1 User     "hstore"       "hstore";
    Int4Range    3904  3905,  -1 Range    "int4range"    "int4range";
    Int8Range    3926  3927,  -1 Range    "int8range"    "int8range";
    DateRange    3912  3913,  -1 Range    "daterange"    "daterange";
    TsRange      3908  3909,  -1 Range    "tsrange"      "tsrange";
    TstzRange    3910  3911,  -1 Range    "tstzrange"    "tstzrange";
    // Since format 14.
    Ltree       15004 15005,  -1 User     "ltree"        "ltree";
    Lquery      15006 15007,  -1 User     "lquery"       "lquery";
    Vector      15008 15009,  -1 User     "vector"       "vector";
}

/// The pattern of every type that [`Type::is_oid_alias`].
macro_rules! oid_alias {
    () => {
        Type::Regclass
            | Type::Regtype
            | Type::Regproc
            | Type::Regprocedure
            | Type::Regrole
            | Type::Regnamespace
    };
}
pub(crate) use oid_alias;

/// The pattern of every type that has a [`Type::subtype`].
macro_rules! range_type {
    () => {
        Type::Int4Range | Type::Int8Range | Type::DateRange | Type::TsRange | Type::TstzRange
    };
}
pub(crate) use range_type;

/// The pattern of the types whose values are held, compared and stored as their one canonical text.
macro_rules! canonical_text {
    () => {
        Type::Bit
            | Type::Varbit
            | Type::Jsonpath
            | Type::Tsvector
            | Type::Tsquery
            | Type::Regconfig
            | Type::Hstore
            | Type::Ltree
            | Type::Lquery
    };
}
pub(crate) use canonical_text;

/// Spellings that the grammar would have rewritten, for names that arrive as strings.
const ALIASES: &[(&str, Type)] = &[
    ("int", Type::Int4),
    ("float", Type::Float8),
    ("decimal", Type::Numeric),
    ("dec", Type::Numeric),
];

impl Type {
    /// A type that is not in `pg_catalog` is displayed as its OID within this schema, a name that no renaming changes.
    pub const ENUM_SCHEMA: &str = "pg_enum";
    /// Set in the OID of an array of rows. Every OID that is drawn is less.
    pub const ROW_ARRAY_BIT: u32 = 1 << 30;

    const fn entry(self) -> &'static Entry {
        self.base().entry()
    }

    /// Every built-in type, arrays included.
    pub fn all() -> impl Iterator<Item = Type> {
        Type::SCALARS.iter().flat_map(|&ty| [Some(ty), ty.array()]).flatten()
    }

    /// By `pg_type.typname`: `int4`, `_text`.
    pub fn from_name(name: &str) -> Option<Type> {
        Type::all().find(|ty| ty.name() == name)
    }

    /// By any lower-case spelling: `int4`, `integer`, `int`, `character varying[]`.
    pub fn from_sql_name(name: &str) -> Option<Type> {
        let base = name.trim_end_matches("[]");
        let ty = match base {
            "char" => Type::Bpchar,
            _ => Type::from_name(base)
                .or_else(|| Type::SCALARS.iter().copied().find(|ty| ty.entry().sql_name == base))
                .or_else(|| ALIASES.iter().find(|alias| alias.0 == base).map(|alias| alias.1))?,
        };
        if base == name { Some(ty) } else { ty.array() }
    }

    pub const fn oid(self) -> u32 {
        match (self.base(), self.is_array()) {
            (Element::Enum(oid), is_array) => oid + is_array as u32,
            (Element::Row(oid), true) => oid | Type::ROW_ARRAY_BIT,
            (Element::Row(oid), false) => oid,
            (_, true) => self.entry().array_oid,
            (_, false) => self.entry().oid,
        }
    }

    /// The relation whose rows it is, or is an array of.
    pub const fn relation(self) -> Option<u32> {
        if let Element::Row(oid) = self.base() { Some(oid) } else { None }
    }

    /// The entry of the tenant's catalog that defines it: an enum or a relation.
    pub const fn definition(self) -> Option<u32> {
        if let Element::Enum(oid) | Element::Row(oid) = self.base() { Some(oid) } else { None }
    }

    /// Whether its values have fields.
    pub const fn is_row(self) -> bool {
        matches!(self, Type::Record | Type::Row(_))
    }

    /// The enum that it is, or is an array of.
    pub const fn enumeration(self) -> Option<u32> {
        if let Element::Enum(oid) = self.base() { Some(oid) } else { None }
    }

    /// `pg_type.typname`, such as `int4`. `Display` gives the name in SQL, such as `integer`.
    pub const fn name(self) -> &'static str {
        if self.is_array() { self.entry().array_name } else { self.entry().name }
    }

    /// `pg_type.typlen`: bytes, or negative if they vary.
    pub const fn length(self) -> i16 {
        if self.is_array() { -1 } else { self.entry().length }
    }

    pub const fn category(self) -> Category {
        if self.is_array() { Category::Array } else { self.entry().category }
    }

    /// Whether the others of its category give way to it when nothing else decides.
    pub const fn is_preferred(self) -> bool {
        use Type::*;
        matches!(self, Bool | Float8 | Oid | Text | Timestamptz | Interval | Inet | Varbit)
    }

    /// The type of arrays of this one.
    pub const fn array(self) -> Option<Type> {
        if self.is_array() || self.entry().array_oid == 0 {
            return None;
        }
        Some(Type::Array(self.base()))
    }

    /// The type of the items of an array or a vector.
    pub const fn element(self) -> Option<Type> {
        match self {
            Type::Array(element) => Some(element.ty()),
            Type::Int2Vector => Some(Type::Int2),
            Type::OidVector => Some(Type::Oid),
            _ => None,
        }
    }

    /// The type of a range's bounds.
    pub const fn subtype(self) -> Option<Type> {
        match self {
            Type::Int4Range => Some(Type::Int4),
            Type::Int8Range => Some(Type::Int8),
            Type::DateRange => Some(Type::Date),
            Type::TsRange => Some(Type::Timestamp),
            Type::TstzRange => Some(Type::Timestamptz),
            _ => None,
        }
    }

    pub const fn is_array(self) -> bool {
        matches!(self, Type::Array(_))
    }

    pub const fn is_integer(self) -> bool {
        matches!(self, Type::Int2 | Type::Int4 | Type::Int8)
    }

    pub const fn is_float(self) -> bool {
        matches!(self, Type::Float4 | Type::Float8)
    }

    pub const fn is_string(self) -> bool {
        matches!(self.category(), Category::String)
    }

    /// An OID that is shown as a name. Only the catalog knows the names, so here it is a number.
    pub const fn is_oid_alias(self) -> bool {
        matches!(self, oid_alias!())
    }

    /// Whether values can be compared, and so sorted, grouped and indexed.
    pub const fn is_ordered(self) -> bool {
        !matches!(self.base(), Element::Json | Element::Void | Element::Jsonpath | Element::Lquery)
    }

    /// The name of the extension that it, or the type of its items, belongs to.
    pub const fn extension(self) -> Option<&'static str> {
        match self.base() {
            Element::Citext | Element::Hstore | Element::Vector => Some(self.entry().name),
            Element::Ltree | Element::Lquery => Some("ltree"),
            _ => None,
        }
    }
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.definition().or(self.extension().map(|_| self.entry().oid)) {
            Some(oid) => write!(f, "{}.\"{oid}\"", Type::ENUM_SCHEMA)?,
            None => f.write_str(self.entry().sql_name)?,
        }
        if self.is_array() { f.write_str("[]") } else { Ok(()) }
    }
}

impl From<Type> for u32 {
    fn from(ty: Type) -> u32 {
        ty.relation().map_or(ty.oid(), |oid| ROW_BIT | oid << 1 | u32::from(ty.is_array()))
    }
}

impl TryFrom<u32> for Type {
    type Error = crate::Error;

    fn try_from(oid: u32) -> crate::Result<Type> {
        if oid & ROW_BIT != 0 {
            let row = Element::Row((oid & !ROW_BIT) >> 1);
            return Ok(if oid & 1 == 0 { row.ty() } else { Type::Array(row) });
        }
        Type::from_oid(oid).ok_or_else(|| crate::Error::unsupported(format!("type OID {oid}")))
    }
}
