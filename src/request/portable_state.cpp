#include "request/portable_state.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>

#include "request/branch_messages.h"
#include "request/transaction_block.h"

namespace holdfast {
namespace {

// The profile and the context share one message, with their signatures and fixed fields.
constexpr std::size_t kMaxPortableSize = kMaxPostgresMessageSize - (std::size_t{1} << 20);

struct ProfileContent {
  SettingMap startup_values;
  std::map<std::string, std::string> statements;  // Encoded StatementSources, by name.
};

// A portal without its query. One that has started names its pair.
struct PortalImage {
  StatementSource source;
  std::string_view parameters;
  std::vector<postgres::Format> result_formats;
  bool is_held;
  std::uint64_t savepoint_serial;
  std::vector<TreeId> read_object_ids;
  std::optional<PairIndex> pair;
};

struct SettingsImage {
  AssignedSettings assigned;
  SettingMap reported_values;
  bool has_unreported_changes;
  std::vector<std::string> custom_names;  // Setting one adds it to the startup values.
};

struct ContextContent {
  std::string_view settings;  // An encoded SettingsImage.
  std::optional<StatementSource> unnamed_statement;
  SequenceValues sequences;
  std::uint64_t savepoint_count;
  std::map<std::string, PortalImage> portals;
  std::vector<RemoteBranch> branches;
  TransactionState transaction;
  std::map<std::uint64_t, Savepoint> savepoints;
  GlobalTransactionId transaction_id;
  bool has_ddl;
  GlobalTransactionId lock_owner_id;
  std::string_view client_host;
};

SessionProfile make_profile(const SessionState& session) {
  ProfileContent content{session.settings->startup_values, {}};
  SessionProfile profile;
  for (const auto& [name, slot] : session.statements.get_slots()) {
    if (name.empty()) continue;
    content.statements[name] = encode_value(*slot.value);
    if (slot.value->key_parameter) profile.key_parameters[name] = *slot.value->key_parameter;
  }
  profile.bytes = make_signer(session).sign_message(SignedKind::kProfile, encode_value(content));
  return profile;
}

bool is_custom_setting(const SettingMap::value_type& entry) {
  return entry.first.find('.') != std::string::npos;
}

std::string encode_settings(const Settings& settings) {
  std::string bytes = encode_value(settings.assigned);
  append_encoded(bytes, settings.reported_values);
  append_encoded(bytes, settings.has_unreported_changes);
  std::vector<std::string_view> custom_names;
  for (const auto& entry : settings.startup_values) {
    if (is_custom_setting(entry)) custom_names.push_back(entry.first);
  }
  append_encoded(bytes, custom_names);
  return bytes;
}

std::string encode_context(const SessionState& session) {
  const std::string settings = encode_settings(*session.settings);
  ContextContent content{.settings = settings,
                         .sequences = *session.sequences,
                         .savepoint_count = session.counters->savepoint_count,
                         .branches = session.routing->branches,
                         .transaction = *session.transaction,
                         .transaction_id = session.routing->transaction_id,
                         .has_ddl = session.routing->has_ddl,
                         .lock_owner_id = session.routing->lock_owner_id,
                         .client_host = session.get_client_host()};
  if (const StatementPointer* source = session.statements.find("")) {
    content.unnamed_statement = **source;
  }
  for (const auto& [name, slot] : session.portals.get_slots()) {
    const Portal& portal = slot.value;
    const bool has_started = session.portal_positions.find(name) != nullptr;
    content.portals[name] = {
        *portal.source,
        has_started ? std::string_view() : portal.parameters,
        portal.result_formats,
        portal.is_held,
        portal.savepoint_serial,
        portal.read_object_ids,
        has_started ? session.identity->database->own_pair : portal.remote_pair};
  }
  for (const auto& [serial, slot] : session.savepoints.get_slots()) {
    content.savepoints[serial] = slot.value;
  }
  return encode_value(content);
}

std::uint64_t hash_context(std::string_view content) {
  return XXH3_64bits(content.data(), content.size());
}

// Returns whether the session is on the first pair, and `predicate` holds for channels that it has
// or to which a rollback may return.
bool has_channels_if(const Session& session, const auto& predicate) {
  if (session.distribution->get_own_pair() != kFirstPair) return false;
  const std::optional<AssignedSettings>& initial_settings = session.transaction->initial_settings;
  return predicate(session.settings->assigned.channels) ||
         (initial_settings &&
          (predicate(initial_settings->channels) ||
           std::ranges::any_of(session.savepoints.get_slots(), [&](const auto& entry) {
             return predicate(entry.second.value.settings.channels);
           })));
}

// Each function leaves equal state untouched, so that it is not mirrored again.
class StateImporter {
 public:
  StateImporter(SessionEnvironment& environment, Session& session)
      : pool_(environment.statement_pool), session_(session), block_(environment, session) {}

  void import_profile(ProfileContent profile) {
    if (session_.settings->startup_values != profile.startup_values) {
      session_.settings.edit() = {.startup_values = std::move(profile.startup_values)};
    }
    for (const std::string& name : session_.statements.get_sorted_keys()) {
      if (!profile.statements.contains(name)) session_.statements.erase(name);
    }
    for (const auto& [name, bytes] : profile.statements) {
      import_statement(name, decode_value<StatementSource>(bytes));
    }
  }

  void import_context(ContextContent context) {
    const PairIndex own_pair = session_.distribution->get_own_pair();
    RemoteBranch own_branch;
    if (const auto entry = std::ranges::find(context.branches, own_pair, &RemoteBranch::pair);
        entry != context.branches.end()) {
      own_branch = *entry;
      context.branches.erase(entry);
    }
    if (own_branch.is_in_transaction &&
        session_.routing->transaction_id != context.transaction_id) {
      throw_sql_error(sqlstate::kProtocolViolation, "session is no branch of this transaction");
    }
    import_transaction(context, own_branch);
    import_portals(context.portals);
    import_settings(context.settings);
    if (session_.get_client_host() != context.client_host)
      session_.attachment.edit().client_host = context.client_host;
    if (context.unnamed_statement) {
      import_statement("", std::move(*context.unnamed_statement));
    } else {
      session_.statements.erase("");
    }
    if (*session_.sequences != context.sequences) session_.sequences.edit() = context.sequences;
    if (session_.counters->savepoint_count != context.savepoint_count) {
      session_.counters.edit().savepoint_count = context.savepoint_count;
    }
    if (!context.branches.empty() || context.transaction_id != GlobalTransactionId{}) {
      session_.routing.edit() = {std::move(context.branches), context.transaction_id,
                                 context.has_ddl, context.lock_owner_id};
    }
  }

 private:
  void import_statement(const std::string& name, StatementSource source) {
    StatementPointer pointer = pool_.intern_source(std::move(source));
    const StatementPointer* present = session_.statements.find(name);
    if (present == nullptr || *present != pointer)
      session_.statements.edit(name) = std::move(pointer);
  }

  // The first pair's vote has advanced the position of a new channel, unknown to the coordinator.
  void keep_channel_positions(AssignedSettings& imported) const {
    for (const auto& [name, position] : session_.settings->assigned.channels) {
      if (const auto entry = imported.channels.find(name); entry != imported.channels.end())
        entry->second = std::max(entry->second, position);
    }
  }

  void import_settings(std::string_view bytes) {
    if (bytes == encode_settings(*session_.settings)) return;
    auto image = decode_value<SettingsImage>(bytes);
    keep_channel_positions(image.assigned);
    Settings& settings = session_.settings.edit();
    std::erase_if(settings.startup_values, [&](const auto& entry) {
      return is_custom_setting(entry) &&
             !std::ranges::binary_search(image.custom_names, entry.first);
    });
    for (const std::string& name : image.custom_names) settings.startup_values.try_emplace(name);
    settings.restore_values(std::move(image.assigned));
    settings.reported_values = std::move(image.reported_values);
    settings.has_unreported_changes = image.has_unreported_changes;
  }

  [[nodiscard]] std::optional<WriteId> find_first_undone_write(
      const RemoteBranch& own_branch) const {
    // The branch lacks a savepoint that was created after it last ran.
    if (own_branch.rolled_back_serial) {
      if (const Savepoint* savepoint = session_.savepoints.find(*own_branch.rolled_back_serial))
        return savepoint->first_write_id;
    }
    return own_branch.is_last_work_undone ? session_.routing->first_work_write_id : std::nullopt;
  }

  void import_transaction(ContextContent& context, const RemoteBranch& own_branch) {
    const std::optional<WriteId> first_undone_id = find_first_undone_write(own_branch);
    session_.routing.reset();
    if (!own_branch.is_in_transaction) {
      if (session_.transaction->block_state != BlockState::kIdle)
        block_.roll_back(/*is_chained=*/false);
    } else if (first_undone_id) {
      session_.handle->reserve_writes(*first_undone_id);
      block_.keep_sequence_changes();
    }
    if (context.transaction.block_state == BlockState::kIdle) return;
    if (context.transaction.initial_settings)
      keep_channel_positions(*context.transaction.initial_settings);
    context.transaction.restarted_write_size = session_.transaction->restarted_write_size;
    context.transaction.has_changed_sequence = session_.transaction->has_changed_sequence;
    context.transaction.snapshot_sequence = session_.transaction->snapshot_sequence;
    session_.transaction.edit() = std::move(context.transaction);

    const auto& own_savepoints = session_.savepoints.get_slots();
    const auto first_released = std::ranges::find_if(own_savepoints, [&](const auto& entry) {
      return !context.savepoints.contains(entry.first);
    });
    if (first_released != own_savepoints.end()) {
      session_.savepoints.erase_from(std::uint64_t{first_released->first});
    }
    for (auto& [serial, savepoint] : context.savepoints) {
      if (own_savepoints.contains(serial)) continue;
      savepoint.first_write_id = session_.handle->get_next_write_id();
      keep_channel_positions(savepoint.settings);
      session_.savepoints.edit(serial) = std::move(savepoint);
    }
  }

  void import_portals(std::map<std::string, PortalImage>& images) {
    const PairIndex own_pair = session_.distribution->get_own_pair();
    for (const std::string& name : session_.portals.get_sorted_keys()) {
      const auto image = images.find(name);
      if (image == images.end() || image->second.pair != own_pair) session_.close_portal(name);
    }
    const TransactionState& transaction = *session_.transaction;
    for (auto& [name, image] : images) {
      if (image.pair == own_pair) continue;
      session_.portals.edit(name) = {.source = pool_.intern_source(std::move(image.source)),
                                     .parameters = std::string(image.parameters),
                                     .result_formats = std::move(image.result_formats),
                                     .is_held = image.is_held,
                                     .savepoint_serial = image.savepoint_serial,
                                     .read_object_ids = std::move(image.read_object_ids),
                                     .remote_pair = image.pair};
      if (transaction.block_state != BlockState::kIdle &&
          (!image.is_held || image.savepoint_serial > transaction.first_savepoint_serial)) {
        session_.transaction_portals.try_emplace(name);
      }
    }
  }

  StatementPool& pool_;
  Session& session_;
  TransactionBlock block_;
};

void report_changed_profile(Session& session) {
  if (!session.routing->is_profile_changed) return;
  append_directive(session.reply.get_output(), make_profile(session));
  session.routing.edit().is_profile_changed = false;
}

bool is_movable(const Session& session) {
  const TransactionState& transaction = *session.transaction;
  if (transaction.concurrency_mode || session.progress->is_ready_for_query_due) return false;
  return session.routing->transaction_id == GlobalTransactionId{} &&
         session.portal_positions.get_slots().empty() && !has_session_state(session) &&
         (transaction.block_state == BlockState::kIdle ||
          (!session.handle->get_summary().has_locks && !has_uncommitted_work(session)));
}

void check_portable_size(const Session& session, std::size_t settings_size) {
  if (!session.distribution || !session.identity->is_routed) return;
  const std::size_t size = session.statements.get_memory_size() +
                           session.portals.get_memory_size() +
                           session.savepoints.get_memory_size() + settings_size;
  if (size <= kMaxPortableSize) return;
  throw_sql_error(sqlstate::kProgramLimitExceeded,
                  fmt::format("the settings, savepoints, prepared statements and portals of the "
                              "session would have {} bytes, but at most {} can move between pairs",
                              size, kMaxPortableSize));
}

}  // namespace

void append_login_directives(std::string& output, const SessionState& session) {
  const MessageSigner signer = make_signer(session);
  append_directive(output, LoginTicket{signer.make_ticket()});
  append_directive(output, make_profile(session));
  append_directive(
      output, MovableNotice{signer.sign_message(SignedKind::kContext, encode_context(session))});
}

void check_portable_growth(const Session& session, std::size_t added_size) {
  if (!session.distribution) return;
  // A transaction also has the settings of its start.
  check_portable_size(session, 2 * session.settings->get_memory_size() + added_size);
}

void check_portable_settings(const Session& session, std::size_t new_size) {
  if (!session.distribution) return;
  const TransactionState& transaction = *session.transaction;
  if (transaction.block_state == BlockState::kExplicit) {
    new_size += transaction.initial_settings ? transaction.initial_settings->get_memory_size()
                                             : session.settings->get_memory_size();
  }
  check_portable_size(session, new_size);
}

std::string export_context(Session& session) {
  report_changed_profile(session);
  return make_signer(session).sign_message(SignedKind::kContext, encode_context(session));
}

void report_if_movable(Session& session) {
  if (!is_movable(session)) return;
  report_changed_profile(session);
  std::string content = encode_context(session);
  const std::uint64_t hash = hash_context(content);
  const bool is_known = std::exchange(session.known_context_hash, hash) == hash;
  append_directive(session.reply.get_output(),
                   MovableNotice{is_known ? std::string()
                                          : make_signer(session).sign_message(SignedKind::kContext,
                                                                              std::move(content))});
}

void attach_connection(SessionEnvironment& environment, Session& session,
                       const AttachInput& input) {
  const MessageSigner signer = make_signer(session);
  const std::string_view context = signer.verify_message(SignedKind::kContext, input.context);
  StateImporter importer(environment, session);
  if (!input.profile.empty()) {
    importer.import_profile(
        decode_value<ProfileContent>(signer.verify_message(SignedKind::kProfile, input.profile)));
  }
  importer.import_context(decode_value<ContextContent>(context));
  session.known_context_hash = hash_context(context);
}

bool has_session_state(const Session& session) {
  const auto is_held = [&](const auto& entry) {
    return session.portals.find(entry.first)->is_held;
  };
  return has_channels_if(session, [](const auto& channels) { return !channels.empty(); }) ||
         !session.advisory_lock_counts.get_slots().empty() ||
         std::ranges::any_of(session.portal_positions.get_slots(), is_held);
}

bool has_uncommitted_work(const Session& session) {
  const TransactionState& transaction = *session.transaction;
  if (transaction.block_state == BlockState::kIdle) return false;
  return session.handle->get_summary().has_writes ||
         (transaction.initial_settings && has_channels_if(session, [&](const auto& channels) {
            return channels != transaction.initial_settings->channels;
          }));
}

}  // namespace holdfast
