// The virtual tables about types.

#include <array>
#include "sql/catalog/virtual_scan.h"

namespace holdfast::sql {
namespace {

void generate_pg_collation(VirtualScan& scan) {
  for (const auto& [oid, name] :
       {std::pair{kDefaultCollationOid, "default"}, std::pair{kAsciiCollationOid, "C"},
        std::pair{kPosixCollationOid, "POSIX"}}) {
    scan.emit_row({{"oid", oid},
                   {"collname", name},
                   {"collnamespace", kCatalogSchemaOid},
                   {"collowner", kInitialRoleId},
                   {"collprovider", oid == kDefaultCollationOid ? "d" : "c"},
                   {"collisdeterministic", true},
                   {"collencoding", -1}});
  }
}

void generate_pg_type(VirtualScan& scan) {
  for (const TypeInfo& type : get_all_types()) {
    const bool is_pseudo =
        type.category == TypeCategory::kPseudo || type.category == TypeCategory::kUnknown;
    scan.emit_row({{"oid", type.id},
                   {"typname", type.name},
                   {"typnamespace", kCatalogSchemaOid},
                   {"typowner", kInitialRoleId},
                   {"typlen", type.length},
                   {"typtype", is_pseudo ? "p" : "b"},
                   {"typcategory", std::string(1, to_integer(type.category))},
                   {"typispreferred", type.is_preferred},
                   {"typisdefined", true},
                   {"typdelim", ","},
                   {"typelem", type.element_type},
                   {"typarray", type.array_type},
                   {"typinput", type.name.starts_with('_') ? kArrayInputFunctionOid : 0},
                   {"typstorage", get_storage_code(type)},
                   {"typalign", get_alignment_code(type)},
                   {"typtypmod", kNoTypeModifier},
                   {"typcollation", is_pseudo ? 0 : get_collation_oid(type.id)}});
  }
}

}  // namespace

VirtualTableSources get_type_sources() {
  static constexpr auto kSources = std::to_array<VirtualTableSource>({
      {3456, "pg_collation", generate_pg_collation,
       "oid:oid collname:name collnamespace:oid collowner:oid collprovider:char "
       "collisdeterministic:bool collencoding:int4"},
      {1247, "pg_type", generate_pg_type,
       "oid:oid typname:name typnamespace:oid typowner:oid typlen:int2 typtype:char "
       "typcategory:char typispreferred:bool typisdefined:bool typdelim:char typrelid:oid "
       "typelem:oid typarray:oid typinput:regproc typnotnull:bool typbasetype:oid typtypmod:int4 "
       "typndims:int4 typcollation:oid typdefaultbin:pg_node_tree? typdefault:text? typalign:char "
       "typstorage:char typacl:_aclitem?"},
  });
  return kSources;
}

}  // namespace holdfast::sql
