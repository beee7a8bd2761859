// The virtual tables about absent features. They have the columns that clients query.

#include <array>
#include "sql/system_catalog/virtual_scan.h"

namespace holdfast::sql {

VirtualTableSources get_empty_sources() {
  static constexpr auto kSources = std::to_array<VirtualTableSource>({
      {2602, "pg_amop", nullptr, "oid:oid amopfamily:oid"},
      {2603, "pg_amproc", nullptr, "oid:oid amprocfamily:oid"},
      {2607, "pg_conversion", nullptr, "oid:oid conname:name connamespace:oid conowner:oid"},
      {2328, "pg_foreign_data_wrapper", nullptr,
       "oid:oid fdwname:name fdwowner:oid fdwhandler:oid fdwvalidator:oid fdwacl:_aclitem? "
       "fdwoptions:_text?"},
      {1417, "pg_foreign_server", nullptr,
       "oid:oid srvname:name srvowner:oid srvfdw:oid srvtype:text? srvversion:text? "
       "srvacl:_aclitem? srvoptions:_text?"},
      {3118, "pg_foreign_table", nullptr, "ftrelid:oid ftserver:oid ftoptions:_text?"},
      {3394, "pg_init_privs", nullptr,
       "objoid:oid classoid:oid objsubid:int4 privtype:char initprivs:_aclitem"},
      {2995, "pg_largeobject_metadata", nullptr, "oid:oid lomowner:oid lomacl:_aclitem?"},
      {2753, "pg_opfamily", nullptr,
       "oid:oid opfmethod:oid opfname:name opfnamespace:oid opfowner:oid"},

      {3592, "pg_shseclabel", nullptr, "objoid:oid classoid:oid provider:text label:text"},
      {3381, "pg_statistic_ext", nullptr,
       "oid:oid stxrelid:oid stxname:name stxnamespace:oid stxowner:oid stxstattarget:int4 "
       "stxkeys:int2vector stxkind:_char"},
      {1213, "pg_tablespace", nullptr, "oid:oid spcname:name spcowner:oid"},
      {3576, "pg_transform", nullptr,
       "oid:oid trftype:oid trflang:oid trffromsql:regproc trftosql:regproc"},

      {3602, "pg_ts_config", nullptr,
       "oid:oid cfgname:name cfgnamespace:oid cfgowner:oid cfgparser:oid"},
      {3600, "pg_ts_dict", nullptr,
       "oid:oid dictname:name dictnamespace:oid dictowner:oid dicttemplate:oid "
       "dictinitoption:text?"},
      {3601, "pg_ts_parser", nullptr,
       "oid:oid prsname:name prsnamespace:oid prsstart:regproc prstoken:regproc prsend:regproc "
       "prsheadline:regproc prslextype:regproc"},
      {3764, "pg_ts_template", nullptr,
       "oid:oid tmplname:name tmplnamespace:oid tmplinit:regproc tmpllexize:regproc"},
  });
  return kSources;
}

}  // namespace holdfast::sql
