// Pins the encodings that version 0.1.0 stored. A failure means that existing data would be
// misread: keep the line of golden_bytes.txt, and add a record type or a format version instead.

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <fstream>

#include "coordination/configuration.h"
#include "fleet/directory.h"
#include "replication/backup_format.h"
#include "replication/checkpoint_scheduler.h"
#include "request/commit_outcomes.h"
#include "sql/catalog/catalog_encoding.h"
#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/dependency_entries.h"
#include "sql/catalog/role_defaults.h"
#include "sql/executor/row_format.h"
#include "sql/migration/released_format.h"
#include "sql/types/wire_format.h"
#include "storage/manifest.h"
#include "storage/superblock.h"
#include "stream/record_writer.h"
#include "txn/commit_decisions.h"
#include "txn/commit_ledger.h"
#include "txn/data_records.h"
#include "txn/prepared_transaction_table.h"
#include "txn/slot_table.h"
#include "txn/system_trees.h"
#include "txn/table_lock_key.h"
#include "txn/transaction_id_table.h"

namespace holdfast {
namespace {

using enum sql::TypeId;

// Each line of the file is a name, a space and hexadecimal digits.
std::string read_golden_bytes(std::string_view name) {
  std::ifstream file(GOLDEN_FILE);
  for (std::string line; std::getline(file, line);) {
    const std::size_t separator = line.rfind(' ');
    if (line.compare(0, separator, name) == 0) {
      return absl::HexStringToBytes(line.substr(separator + 1));
    }
  }
  return {};
}

bool expect_golden_bytes(std::string_view name, const std::string& bytes) {
  const bool is_equal = bytes == read_golden_bytes(name);
  EXPECT_TRUE(is_equal) << "actual encoding: " << name << ' ' << absl::BytesToHexString(bytes);
  return is_equal;
}

template <typename T>
void expect_golden_encoding(std::string_view name, const T& value) {
  const std::string bytes = encode_value(value);
  if (expect_golden_bytes(name, bytes)) {
    EXPECT_EQ(encode_value(decode_value<T>(bytes)), bytes) << name;
  }
}

template <typename T>
void expect_golden_entry(std::string_view name, const T& value) {
  const std::string bytes = sql::encode_catalog_entry(value);
  if (expect_golden_bytes(name, bytes)) {
    EXPECT_EQ(sql::encode_catalog_entry(sql::decode_catalog_entry<T>(bytes)), bytes) << name;
  }
}

// Fields are named throughout, so that exchanging two fields of one type does not compile.
TEST(DurableFormatTest, PinsWalRecords) {
  constexpr WriteId kWriteId{300};
  constexpr SessionId kSessionId{7};
  constexpr TreeId kTreeId{16390};
  constexpr TransactionId kTransactionId{5000};
  constexpr WallTime kTime(std::chrono::seconds(1'800'000'000));
  const std::string encoded_slot =
      encode_slot({SlotState::kReady, Lsn{7}, LogPosition{9}, kSessionId, true, 11});
  const std::pair<std::string_view, DataRecord> records[] = {
      {"write_set",
       WriteSetRecord{
           .write_id = kWriteId, .session_id = kSessionId, .savepoint_number = SavepointNumber{2}}},
      {"write",
       WriteRecord{.write_id = kWriteId, .tree_id = kTreeId, .key = "key", .payload = "row"}},
      {"delete", WriteRecord{.write_id = kWriteId, .tree_id = kTreeId, .key = "key"}},
      {"allocate_id", AllocateIdRecord{.write_id = kWriteId, .id = kTreeId}},
      {"drop_id", DropIdRecord{.write_id = kWriteId, .id = kTreeId}},
      {"counter", CounterRecord{.id = kTreeId, .value = -1000}},
      {"rollback", RollbackRecord{.session_id = kSessionId, .first_write_id = kWriteId}},
      {"commit", CommitRecord{.session_id = kSessionId}},
      {"publish", PublishRecord{.lsn = Lsn{1000}}},
      {"purge", PurgeRecord{.sequence = CommitSequence{999}}},
      {"epoch_start", EpochStartRecord{.published_lsn = Lsn{1000}, .is_recovery = true}},
      {"expire", ExpireRecord{.tree_id = kTreeId, .key = "key"}},
      {"reserve", ReserveRecord{.session_id = kSessionId, .first_write_id = kWriteId}},
      {"write_fragment",
       WriteFragmentRecord{.write_id = kWriteId, .payload_size = 5, .offset = 2, .bytes = "row"}},
      {"append",
       AppendRecord{
           .write_id = kWriteId, .tree_id = kTreeId, .entries = {{.key = "key", .value = "row"}}}},
      {"assembled_write",
       AssembledWriteRecord{.write_id = kWriteId, .tree_id = kTreeId, .key = "key"}},
      {"commit_with_id",
       CommitRecord{.session_id = kSessionId, .transaction_id = {kTransactionId}}},
      {"timestamp", TimestampRecord{.time = kTime}},
      {"transaction_id",
       TransactionIdRecord{.session_id = kSessionId, .transaction_id = kTransactionId}},
      {"abort", AbortRecord{.session_id = kSessionId}},
      {"recovery",
       RecoveryRecord{.history_id = HistoryId{77}, .next_transaction_id = kTransactionId}},
      {"prepare", PrepareRecord{.session_id = kSessionId,
                                .holder_id = kFirstHolderId,
                                .description = {.global_id = "gid",
                                                .owner_id = kTreeId,
                                                .prepare_time = kTime,
                                                .coordinator = "pair"}}},
      {"prepared_locks",
       PreparedLocksRecord{.holder_id = kFirstHolderId, .chunk_index = 2, .requests = "locks"}},
      {"decision",
       DecisionRecord{
           .session_id = kSessionId, .holder_id = kFirstHolderId, .decision = Decision::kRollback}},
      {"annotation",
       AnnotationRecord{.write_id = kWriteId, .kind = AnnotationKind{3}, .bytes = "old key"}},
      {"slot", SlotRecord{.name = "feed", .encoded_slot = encoded_slot}},
  };
  for (const auto& [name, record] : records) {
    expect_golden_encoding(fmt::format("wal/{}", name), record);
  }
  expect_golden_encoding("wal/record", Record{.record_class = RecordClass::kData, .body = "body"});
  expect_golden_encoding("wal/system_trees",
                         std::array{kCatalogTree, kDeferredCheckTree, kCommitOutcomeTree,
                                    kMovedRowTree, kFirstUserTree});
}

TEST(DurableFormatTest, PinsCommitsAcrossPairs) {
  expect_golden_encoding("distributed/decision_tree", kDecisionTree);
  expect_golden_encoding("distributed/commit_reference",
                         CommitReference{.coordinator = PairIndex{3},
                                         .history_id = HistoryId{77},
                                         .transaction_id = TransactionId{5000},
                                         .global_id = GlobalTransactionId{900}});
  expect_golden_encoding("distributed/commit_decision",
                         CommitDecision{.transaction_id = TransactionId{5000},
                                        .global_id = GlobalTransactionId{900},
                                        .participants = {PairIndex{1}, PairIndex{2}}});
  expect_golden_encoding("distributed/ledger_entry",
                         LedgerEntry{.reference = {PairIndex{3}, HistoryId{77}, TransactionId{5000},
                                                   GlobalTransactionId{900}},
                                     .participant = PairIndex{1},
                                     .coordinator_tree_ids = {kDeferredCheckTree, kFirstUserTree},
                                     .participant_tree_ids = {kFirstUserTree},
                                     .has_other_participants = true});
  expect_golden_encoding("distributed/ledger_key", LedgerKey{.link = {.coordinator = PairIndex{3},
                                                                      .participant = PairIndex{1}},
                                                             .tree_id = kFirstUserTree,
                                                             .writer = PairIndex{3}});
  expect_golden_encoding("distributed/ledger_checksum",
                         LedgerChecksum{.transaction_count = 2, .id_sum = 900});
}

TEST(DurableFormatTest, PinsPreparedTransactions) {
  using enum LockMode;
  using enum LockTarget::Kind;
  using enum PreparedState;
  expect_golden_encoding("prepared/header", PreparedHeader{.holder_id = kFirstHolderId,
                                                           .state = kCommitting,
                                                           .session_id = SessionId{7},
                                                           .description = {.global_id = "gid"}});
  expect_golden_encoding("prepared/states",
                         std::array{kPreparing, kPrepared, kCommitting, kRollingBack});
  expect_golden_encoding("prepared/lock",
                         LockRequest{.space = TreeId{20},
                                     .mode = kShare,
                                     .scope = LockScope::kTransaction,
                                     .target = {.kind = kBoundedRange, .begin = "a", .end = "z"},
                                     .savepoint_number = SavepointNumber{3}});
  expect_golden_encoding("prepared/lock_modes",
                         std::array{kAccessShare, kRowShare, kRowExclusive, kShareUpdateExclusive,
                                    kShare, kShareRowExclusive, kExclusive, kAccessExclusive});
  expect_golden_encoding("prepared/lock_targets", std::array{kKey, kBoundedRange, kUnboundedRange});
  expect_golden_encoding("prepared/lock_spaces",
                         std::array{kTableLockSpace, kAdvisoryLockSpace, kTransactionLockSpace});
  expect_golden_encoding("prepared/table_lock_key", make_table_lock_key(kFirstUserTree));
}

TEST(DurableFormatTest, PinsTransactionIds) {
  using enum TransactionStatus;
  expect_golden_encoding("transaction_ids/state",
                         TransactionIdTable::State{.history_id = HistoryId{77},
                                                   .next_id = TransactionId{50},
                                                   .open_ids = {{SessionId{7}, TransactionId{49}}},
                                                   .finished_count = 9,
                                                   .first_lost_ids = {TransactionId{20}}});
  expect_golden_encoding("transaction_ids/statuses", std::array{kUnknown, kCommitted, kAborted});
  const std::string page =
      encode_value(TransactionIdTable::StatusPage{.change_number = 5, .status_bits = {6}});
  EXPECT_EQ(page, "\5\6" + std::string(1023, '\0'));
}

TEST(DurableFormatTest, PinsCheckpointMetadata) {
  constexpr Position kPosition{.epoch = Epoch{4}, .lsn = Lsn{500}};
  const std::string bytes = read_golden_bytes("checkpoint/metadata");
  const std::string current_bytes = encode_checkpoint_metadata(
      {.pair_name = "pair1",
       .data_id = DataId{0x1122334455667788},
       .position = kPosition,
       .history = {.epoch_starts = {{Epoch{1}, Lsn{1}}, {Epoch{4}, Lsn{200}}}},
       .state = "state",
       .restore_point = RestorePoint{.position = kPosition, .published_lsn = Lsn{499}}});
  ASSERT_FALSE(bytes.empty()) << "actual encoding: checkpoint/metadata "
                              << absl::BytesToHexString(current_bytes);
  // The written format version may be newer than that of `bytes`.
  EXPECT_EQ(encode_checkpoint_metadata(decode_checkpoint_metadata(bytes)), current_bytes);
}

TEST(DurableFormatTest, PinsCheckpointStructures) {
  using enum storage::GarbageRoot::Kind;
  constexpr storage::PageLocation kLocation{.block = 70, .checksum = 0xAABBCCDD};
  expect_golden_encoding("checkpoint/superblock",
                         storage::Superblock{.sequence_number = 9, .manifest_location = kLocation});
  expect_golden_encoding("checkpoint/manifest",
                         storage::Manifest{.map_page_locations = {kLocation},
                                           .trees = {{.tree_id = TreeId{1},
                                                      .root_page_id = storage::PageId{2},
                                                      .entry_count = 3,
                                                      .may_have_overflow = true}},
                                           .garbage_roots = {{.kind = kOverflowValue,
                                                              .page_id = storage::PageId{5},
                                                              .value_size = 9000}}});
  expect_golden_encoding("checkpoint/garbage_kinds",
                         std::array{kSinglePage, kTree, kTreeWithOverflow, kOverflowValue});
  expect_golden_encoding(
      "checkpoint/write_set",
      WriteSetHeader{
          .id = WriteId{11},
          .transaction_id = WriteId{10},
          .session_id = SessionId{7},
          .savepoint_number = SavepointNumber{3},
          .state = WriteState::kPublished,
          .commit_sequence = CommitSequence{500},
          .has_tombstones = true,
          .system_tree_mask = 0x8A,
          .key_change_mask = 0x300,
          .inserted_ranges = {{.tree_id = TreeId{20}, .first_key = "a", .last_key = "z"}},
          .allocated_ids = {TreeId{21}},
          .dropped_ids = {TreeId{22}}});
  expect_golden_encoding(
      "checkpoint/write_states",
      std::array{WriteState::kOpen, WriteState::kCommitting, WriteState::kPublished,
                 WriteState::kRolledBack, WriteState::kReserved});
  expect_golden_encoding("checkpoint/undo",
                         UndoRecord{.tree_id = TreeId{20}, .key = "key", .previous_entry = "old"});
}

TEST(DurableFormatTest, PinsCommitOutcomes) {
  expect_golden_encoding("outcome/key", hash_session_token(SessionToken{1, 2, 3}));
  expect_golden_encoding("outcome/value",
                         CommitOutcome{.commit_time = WallTime(std::chrono::seconds(1'800'000'000)),
                                       .sequence_number = SequenceNumber{12},
                                       .reply = "reply"});
}

TEST(DurableFormatTest, PinsBackupRecords) {
  expect_golden_encoding(
      "backup/records",
      std::vector<BackupRecord>{
          BackupHeader{.pair_name = "pair1", .node_name = "node2"}, BackupChunk{.bytes = "chunk"},
          WalEntry{.position = {Epoch{4}, Lsn{500}}, .payload = "records"},
          BackupTrailer{.published_lsn = Lsn{499}, .time = WallTime(std::chrono::seconds(60))}});
}

// tests/compatibility covers the other entries of the releases.
TEST(DurableFormatTest, ReadsReleasedCatalogEntries) {
  using namespace sql::released;
  // This release wrote nothing from the schema on.
  const std::string schema = encode_value(std::string("public"));
  const std::string table = read_golden_bytes("catalog/table");
  EXPECT_EQ(encode_value(decode_definition(table)), table + schema + std::string(5, '\0'));
  EXPECT_EQ(std::get<Table>(decode_definition(table)).view_query, "SELECT 1");
  const std::string sequence = read_golden_bytes("catalog/sequence");
  EXPECT_EQ(encode_value(decode_definition(sequence)), sequence + schema + encode_value(1));
  const std::string relation = read_golden_bytes("catalog/relation");
  EXPECT_EQ(encode_value(decode_relation(relation)), relation + schema);
  expect_golden_encoding("catalog/role",
                         sql::released::Role{.id = TreeId{20},
                                             .name = "role",
                                             .can_log_in = true,
                                             .is_administrator = false,
                                             .verifier = "verifier",
                                             .privileges = {{TreeId{21}, sql::kUpdatePrivilege}}});
  std::array keys{sql::make_name_key("public", "seats"), sql::make_id_key(kFirstUserTree),
                  sql::make_definition_key(kFirstUserTree), sql::make_role_key("app"),
                  sql::make_schema_owner_key()};
  for (std::string& key : keys) key.erase(0, 1);
  expect_golden_encoding("catalog/keys", keys);
}

TEST(DurableFormatTest, PinsTableDefinitions) {
  expect_golden_entry<sql::StoredDefinition>(
      "catalog2/table",
      sql::TableDefinition{
          .id = TreeId{20},
          .schema = "schema",
          .name = "table",
          .kind = sql::RelationKind::kView,
          .tree_id = TreeId{21},
          .columns = {{.name = "column",
                       .number = 1,
                       .type_id = kVarchar,
                       .type_modifier = 24,
                       .is_not_null = true,
                       .is_dropped = false,
                       .default_expression = {"default"},
                       .generation_expression = {"generation"},
                       .identity = sql::IdentityKind::kAlways,
                       .missing_value = "y",
                       .default_id = TreeId{22},
                       .collation = sql::Collation::kPosix,
                       .not_null = {.id = TreeId{35}, .name = "not_null", .comment = "c7"},
                       .comment = "c1"}},
          .indexes = {{.id = TreeId{23},
                       .name = "index",
                       .tree_id = TreeId{24},
                       .is_primary = false,
                       .is_unique = true,
                       .constraint_id = TreeId{25},
                       .keys = {{.column_number = 0,
                                 .expression = {"key"},
                                 .type_id = kText,
                                 .is_descending = true,
                                 .is_nulls_first = false,
                                 .clauses = "clauses"},
                                {.column_number = 2, .is_nulls_first = true}},
                       .predicate = {"predicate"},
                       .referenced_columns = {1, 2},
                       .included_columns = {3},
                       .function_version = "version",
                       .needs_rebuild = true,
                       .storage_parameters = {{"fillfactor", "70"}},
                       .comment = "c2",
                       .constraint_comment = "c4"},
                      {.is_primary = true, .method = sql::IndexMethod::kHash}},
          .checks = {{.id = TreeId{26},
                      .name = "check",
                      .expression = {"check"},
                      .referenced_columns = {1, 2},
                      .is_validated = false,
                      .needs_revalidation = true,
                      .comment = "c5"},
                     {}},
          .foreign_keys = {{.id = TreeId{27},
                            .name = "foreign",
                            .columns = {2},
                            .referenced_table_id = TreeId{28},
                            .referenced_columns = {4},
                            .referenced_index_id = TreeId{29},
                            .is_match_full = true,
                            .on_update = sql::ReferentialAction::kCascade,
                            .on_delete = sql::ReferentialAction::kSetNull,
                            .is_deferrable = true,
                            .is_initially_deferred = false,
                            .is_validated = true,
                            .comment = "c6"},
                           {.is_initially_deferred = true}},
          .referencing_foreign_keys = {{.table_id = TreeId{30}, .constraint_id = TreeId{31}}},
          .owned_sequence_ids = {TreeId{32}},
          .view_query = {"query", sql::Refusal{.message = "message",
                                               .detail = "detail",
                                               .hint = "hint",
                                               .sql_text = "text",
                                               .referenced_columns = {{TreeId{34}, 5}}}},
          .storage_parameters = {{"fillfactor", "80"}},
          .comment = "c3"});
}

TEST(DurableFormatTest, PinsOtherCatalogEntries) {
  expect_golden_entry<sql::StoredDefinition>(
      "catalog2/sequence", sql::SequenceDefinition{.id = TreeId{20},
                                                   .schema = "schema",
                                                   .name = "sequence",
                                                   .counter_id = TreeId{21},
                                                   .pending_counter_id = TreeId{22},
                                                   .first_value = 5,
                                                   .type_id = kInt4,
                                                   .start = 6,
                                                   .increment = -2,
                                                   .minimum = -100,
                                                   .maximum = 100,
                                                   .is_cyclic = true,
                                                   .owner_table_id = TreeId{23},
                                                   .owner_column_number = 3,
                                                   .is_identity = true,
                                                   .cache_size = 9,
                                                   .comment = "comment"});
  expect_golden_entry("catalog2/role",
                      sql::RoleDefinition{.id = TreeId{20},
                                          .name = "role",
                                          .can_log_in = true,
                                          .is_administrator = false,
                                          .verifier = "verifier",
                                          .privileges = {{TreeId{21}, sql::kUpdatePrivilege}}});
  expect_golden_entry("catalog2/relation", sql::RelationEntry{.kind = sql::RelationKind::kIndex,
                                                              .id = TreeId{20},
                                                              .table_id = TreeId{21},
                                                              .schema = "schema",
                                                              .name = "index"});
  expect_golden_entry(
      "catalog2/schema",
      sql::SchemaDefinition{.id = TreeId{20}, .name = "schema", .comment = "comment"});
  expect_golden_entry("catalog2/enum",
                      sql::EnumDefinition{.id = TreeId{20},
                                          .schema = "schema",
                                          .name = "enum",
                                          .labels = {{.id = TreeId{21}, .value = "m label"}},
                                          .comment = "comment"});
  expect_golden_entry(
      "catalog2/session_defaults",
      sql::SessionDefaults{
          .role_id = TreeId{20}, .is_in_database = true, .values = {{"name", "value"}}});
  expect_golden_entry(
      "catalog2/default_privileges",
      sql::DefaultPrivileges{.id = TreeId{20},
                             .creator_id = TreeId{21},
                             .schema_id = TreeId{22},
                             .kind = sql::DefaultAclKind::kSequences,
                             .privileges_by_grantee = {{"app", sql::kUsagePrivilege}}});
  const sql::DependencyEntry dependency{.referenced_id = TreeId{20},
                                        .referenced_kind = sql::ReferencedKind::kSchema,
                                        .referenced_column = 5,
                                        .table_id = TreeId{21},
                                        .dependent_kind = sql::DependentKind::kCheck,
                                        .dependent_id = TreeId{22},
                                        .dependent_column = 6};
  expect_golden_entry("catalog2/dependency", dependency);
  expect_golden_encoding("catalog2/dependency_key", dependency);
  expect_golden_encoding(
      "catalog2/keys",
      std::array{sql::make_name_key("public", "seats"), sql::make_id_key(kFirstUserTree),
                 sql::make_definition_key(kFirstUserTree), sql::make_role_key("app"),
                 sql::make_schema_owner_key(), sql::make_type_name_key("sales", "state"),
                 sql::make_enum_key(kFirstUserTree), sql::make_constraint_key(kFirstUserTree),
                 sql::make_schema_key("sales"), sql::make_schema_marker_key(),
                 sql::make_extension_key("pgcrypto"), sql::make_dependents_prefix(kFirstUserTree),
                 sql::make_defaults_key(sql::SessionDefaults{}),
                 sql::make_defaults_key(sql::DefaultPrivileges{})});
}

TEST(DurableFormatTest, PinsCatalogEnumerations) {
  using enum sql::RelationKind;
  using enum sql::IdentityKind;
  using enum sql::ReferentialAction;
  expect_golden_encoding("catalog/relation_kinds", std::array{kTable, kIndex, kSequence, kView});
  expect_golden_encoding("catalog/identity_kinds", std::array{kNone, kByDefault, kAlways});
  expect_golden_encoding("catalog/referential_actions",
                         std::array{kNoAction, kRestrict, kCascade, kSetNull, kSetDefault});
  expect_golden_encoding(
      "catalog/privileges",
      std::array{sql::kSelectPrivilege, sql::kInsertPrivilege, sql::kUpdatePrivilege,
                 sql::kDeletePrivilege, sql::kTruncatePrivilege, sql::kUsagePrivilege});
}

TEST(DurableFormatTest, PinsStoredValuesAndKeys) {
  const std::pair<sql::TypeId, std::vector<std::string_view>> texts_by_type[] = {
      {kBool, {"f", "t"}},
      {kInt2, {"-32768", "7"}},
      {kInt4, {"-1", "0", "200", "201", "70000"}},
      {kInt8, {"-9223372036854775808", "5000000000"}},
      {kFloat4, {"1.5", "-Infinity"}},
      {kFloat8, {"-0", "2.25e100", "NaN"}},
      {kNumeric, {"0", "19.90", "-1e-30", "123456789012345678901234567890.123456789", "NaN"}},
      {kText, {"", "Örebro"}},
      {kVarchar, {"a b "}},
      {kBpchar, {"ab   "}},
      {kBytea, {"\\x0001ff"}},
      {kName, {"seats"}},
      {kChar, {"r"}},
      {kOid, {"4000000000"}},
      {kRegclass, {"16384"}},
      {kDate, {"2027-03-28", "-infinity"}},
      {kTime, {"13:45:10.5"}},
      {kTimestamp, {"2027-03-28 02:30:00.125", "infinity"}},
      {kTimestampTz, {"1969-12-31 23:59:59.999999+02"}},
      {kInterval, {"1 year 2 months -3 days 04:05:06.7"}},
      {kUuid, {"a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"}},
      {kJson, {R"({"b": 1,  "a": 2})"}},
      {kJsonb, {R"({"b": 1.50, "a": [true, null, "é"]})"}},
      {kInt4Array, {"{}", "{1,NULL,-3}"}},
      {kTextArray, {R"({a,"b c",NULL})"}},
  };
  const auto expect_golden_value = [](std::string_view name, sql::TypeId type,
                                      const sql::Value& value) {
    std::array<std::string, 3> encodings;
    sql::append_stored_value(encodings[0], value);
    if (type != kJson) {
      sql::append_key_value(encodings[1], type, value);
      sql::append_key_value(encodings[2], type, value,
                            {.is_descending = true, .is_nulls_first = true});
    }
    expect_golden_encoding(fmt::format("value/{}/{}", to_integer(type), name), encodings);
  };
  for (const auto& [type, texts] : texts_by_type) {
    for (const std::string_view text : texts) {
      expect_golden_value(text, type, sql::parse_text_value(type, text, {}));
    }
  }
  expect_golden_value("NULL", kInt4, sql::Value{});
  expect_golden_value("130 bytes", kText, sql::Value::from_string(std::string(130, 'x')));
}

TEST(DurableFormatTest, PinsRowsAndVersions) {
  const sql::RowFormat format(
      sql::TableDefinition{.columns = {{.number = 1, .type_id = kText},
                                       {.number = 2, .type_id = kInt4},
                                       {.number = 3, .type_id = kInt4, .is_dropped = true},
                                       {.number = 4, .type_id = kNumeric},
                                       {.number = 5, .type_id = kText}},
                           .indexes = {{.is_primary = true,
                                        .keys = {{.column_number = 4, .type_id = kNumeric},
                                                 {.column_number = 2, .type_id = kInt4}}}}});
  const sql::Value row[] = {sql::Value::from_string("free"), sql::Value::from_integer(1000),
                            sql::Value::from_integer(3),
                            sql::parse_text_value(kNumeric, "1.50", {}), sql::Value{}};
  std::string key;
  std::string payload;
  format.append_key(key, row);
  format.append_value(payload, row);
  std::string entry;
  std::string tombstone;
  append_version(entry, {.write_id = WriteId{300}, .is_tombstone = false, .payload = payload});
  append_version(tombstone, {.write_id = WriteId{300}, .is_tombstone = true});
  expect_golden_bytes("row/key", key);
  expect_golden_bytes("row/entry", entry);
  expect_golden_bytes("row/tombstone", tombstone);
}

TEST(DurableFormatTest, ParsesThePairRecordOfEtcd) {
  const Configuration configuration = parse_configuration(
      R"({"format_version":1,"epoch":5,"data_id":18446744073709551615,)"
      R"("primary":{"node_name":"a","incarnation":11},"standby":{"node_name":"b","incarnation":12},)"
      R"("start_epoch":4,"start_lsn":500,"published_lsn":499,"forced_epoch":2,"write_time":60})");
  EXPECT_EQ(configuration.epoch, Epoch{5});
  EXPECT_EQ(configuration.data_id, DataId{0xFFFFFFFFFFFFFFFF});
  EXPECT_EQ(configuration.primary, (Member{.node_name = "a", .incarnation = Incarnation{11}}));
  EXPECT_EQ(configuration.standby, (Member{.node_name = "b", .incarnation = Incarnation{12}}));
  EXPECT_EQ(configuration.start_position, (Position{Epoch{4}, Lsn{500}}));
  EXPECT_EQ(configuration.published_lsn, Lsn{499});
  EXPECT_EQ(configuration.forced_epoch, Epoch{2});
  EXPECT_EQ(configuration.write_time, WallTime(std::chrono::seconds(60)));
}

TEST(DurableFormatTest, ParsesTheFleetDirectoryOfEtcd) {
  const FleetDirectory directory = parse_directory(
      R"({"format_version":2,"nodes":{"a":{"client_address":"db1:1","machine":"db1",)"
      R"("pair_id":"00000000000000ab","peer_address":"db1:2","spare_host":true,"state":"assigned",)"
      R"("status_address":"db1:3","zone":"east"}},"pairs":{"00000000000000ab":{"data_id":5,)"
      R"("is_deleted":false,"name":"sales","name_version":2,"record_id":[3,4],"spare_count":1,)"
      R"("voters":[{"is_arbiter":false,"node_name":"a","peer_address":"db1:2"}]}}})");
  EXPECT_EQ(directory.pairs.at(PairId{0xab}),
            (DirectoryPair{"sales", NameVersion{2}, 1, {{"a", "db1:2"}}, 5, false, {Epoch{3}, 4}}));
  const DirectoryNode& node = directory.get_node("a");
  EXPECT_EQ((std::vector{node.client_address, node.peer_address, node.status_address, node.machine,
                         node.zone}),
            (std::vector<std::string>{"db1:1", "db1:2", "db1:3", "db1", "east"}));
  EXPECT_EQ(node.pair_id, PairId{0xab});
  EXPECT_TRUE(node.is_spare_host);
  EXPECT_EQ(node.state, NodeState::kAssigned);
}

}  // namespace
}  // namespace holdfast
