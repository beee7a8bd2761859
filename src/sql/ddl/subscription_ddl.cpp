#include "sql/ddl/subscription_ddl.h"

#include "common/background_job.h"
#include "sql/catalog/authorizer.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/publications.h"
#include "sql/catalog/sequences.h"
#include "sql/catalog/slot_drop_scheduler.h"
#include "sql/ddl/replication_options.h"
#include "sql/ddl/role_ddl.h"
#include "sql/distribution/distribution_context.h"
#include "sql/node_services.h"
#include "sql/subscription_host.h"
#include "sql/types/pg_lsn.h"
#include "sql/types/value_errors.h"
#include "txn/slot_manager.h"

namespace holdfast::sql {
namespace {

using enum ast::ReplicationChange::Action;

// Applies one statement to one subscription.
class SubscriptionEditor {
 public:
  SubscriptionEditor(CatalogEditor& editor, SubscriptionDefinition& subscription,
                     const ast::ChangeSubscription& statement)
      : editor_(editor), subscription_(subscription), statement_(statement) {
    if (!host_) throw_unsupported("a subscription without a network");
  }

  void apply_statement() {
    switch (statement_.action) {
      case kCreate:
        return create_subscription();
      case kAdd:
      case kRemove:
      case kReplace:
        change_publications();
        if (!options_.take_flag("refresh").value_or(true)) return check_options();
        [[fallthrough]];
      case kRefreshTables:
        require_enabled();
        return refresh_tables(options_.take_flag("copy_data").value_or(true));
      case kRefreshSequences:
        return refresh_sequences();
      case kSetEnabled:
        subscription_.is_enabled = options_.take_flag("enabled").value();
        [[fallthrough]];
      case kSetOptions:
        return set_options();
      case kSetConnection:
        subscription_.encrypted_connection = host_->encrypt_connection(statement_.text);
        return;
      case kSkip:
        return set_skipped_position();
      case kRename:
      case kComment:
        (statement_.action == kRename ? subscription_.name : subscription_.comment) =
            statement_.text;
        return;
      case kSetOwner:
        return warn_about_new_owners(editor_, {statement_.owner});
      case kDrop:
        return drop_subscription();
    }
  }

 private:
  // `function` runs on another thread, and must own all that it uses.
  template <typename Function>
  auto call_publisher(const Function& function) const
      -> std::invoke_result_t<Function, Publisher&> {
    return compute_in_background(
        access_.get_scheduler(),
        [host = host_, subscription = subscription_,
         function](const std::atomic<bool>& is_abandoned) {
          return std::invoke(function, *host->connect_to_publisher(subscription, is_abandoned));
        },
        [this] { access_.get_interrupts().throw_if_raised(); });
  }

  void check_options() const { options_.check_all_taken("subscription parameter"); }

  // No rollback undoes the change of a slot.
  void require_sole_statement() const {
    if (context_.is_sole_ddl) return;
    throw_formatted_error(sqlstate::kActiveSqlTransaction,
                          "{} cannot run inside a transaction block", statement_.command_tag);
  }

  // Precondition: require_sole_statement() has returned.
  [[nodiscard]] SlotDropScheduler& get_drop_scheduler() const {
    return dynamic_cast<SlotDropScheduler&>(context_.session);
  }

  void require_enabled() const {
    if (subscription_.is_enabled) return;
    throw_sql_error(sqlstate::kObjectNotInPrerequisiteState,
                    "a disabled subscription cannot be refreshed");
  }

  void create_subscription() {
    const bool connects = options_.take_flag("connect").value_or(true);
    const bool creates_slot = options_.take_flag("create_slot").value_or(connects);
    const bool copies_data = options_.take_flag("copy_data").value_or(connects);
    subscription_.is_enabled = options_.take_flag("enabled").value_or(connects);
    subscription_.slot_name = subscription_.name;
    set_options();
    if (!connects && (creates_slot || copies_data || subscription_.is_enabled)) {
      throw_sql_error(sqlstate::kSyntaxError,
                      "connect = false excludes create_slot, copy_data and enabled");
    }
    if (creates_slot && subscription_.slot_name.empty())
      throw_sql_error(sqlstate::kSyntaxError, "slot_name = NONE needs create_slot = false");
    if (creates_slot) require_sole_statement();
    subscription_.encrypted_connection = host_->encrypt_connection(statement_.text);
    change_publications();
    subscription_.id = access_.get_writer().allocate_id();
    if (!connects) return send_warning("subscription was created, but is not connected");
    refresh_tables(copies_data);
    if (creates_slot) create_slot();
  }

  // The drop is scheduled only for a name that was free, so it never hits another subscriber's
  // slot.
  void create_slot() {
    SlotDropScheduler& scheduler = get_drop_scheduler();
    const bool is_repeated = scheduler.is_slot_drop_scheduled();
    const auto create_if_absent = [is_repeated](Publisher& publisher) {
      if (is_repeated) publisher.terminate_sender();
      return (is_repeated && publisher.has_slot()) || publisher.create_slot();
    };
    const bool is_free = is_repeated || !call_publisher(&Publisher::has_slot);
    if (is_free) scheduler.schedule_slot_drop(subscription_, SlotDropCondition::kRollback);
    if (!is_free || !call_publisher(create_if_absent)) {
      scheduler.schedule_slot_drop(subscription_, std::nullopt);
      throw_formatted_error(sqlstate::kConnectionFailure,
                            "replication slot \"{}\" already exists on the publisher",
                            subscription_.slot_name);
    }
    editor_.send_notice(
        fmt::format("created replication slot \"{}\" on publisher", subscription_.slot_name));
  }

  void drop_subscription() {
    for (const auto& [table_id, id] : subscription_.progress_ids_by_table_id)
      store_progress(access_, id, {});
    store_progress(access_, subscription_.id, {});
    if (subscription_.slot_name.empty()) return;
    require_sole_statement();
    try {
      call_publisher([](Publisher& publisher) {
        publisher.check_slot_droppable();
        return true;
      });
    } catch (SqlException& exception) {
      exception.get_error().hint =
          "To leave the slot alone, DISABLE the subscription and SET (slot_name = NONE).";
      throw;
    }
    get_drop_scheduler().schedule_slot_drop(subscription_, SlotDropCondition::kCommit);
  }

  void set_options() {
    const auto set_flag = [this](const char* name, bool& flag) {
      flag = options_.take_flag(name).value_or(flag);
    };
    set_flag("binary", subscription_.is_binary);
    set_flag("disable_on_error", subscription_.is_disabled_on_error);
    set_flag("run_as_owner", subscription_.runs_as_administrator);
    if (const auto name = options_.take_text("slot_name")) {
      if (!subscription_.slot_name.empty() && name != "none")
        subscription_.initial_position = read_progress(access_, subscription_.id);
      subscription_.slot_name = name == "none" ? "" : *name;
    }
    if (const auto mode = take_choice("streaming", {"on", "true", "parallel", "off", "false"}))
      subscription_.is_streaming = mode != "off" && mode != "false";
    if (const auto origin = take_choice("origin", {"any", "none"}))
      subscription_.skips_other_origins = origin == "none";
    subscription_.synchronous_commit =
        take_choice("synchronous_commit",
                    {"on", "true", "off", "false", "local", "remote_write", "remote_apply"})
            .value_or(subscription_.synchronous_commit);
    options_.take_flag("password_required");  // It never applies to an administrator.
    for (const char* name : {"two_phase", "failover"}) {
      if (options_.take_flag(name).value_or(false))
        throw_unsupported(fmt::format("the subscription parameter {}", name));
    }
    check_options();
    if (!subscription_.slot_name.empty()) return check_slot_name(subscription_.slot_name);
    if (!subscription_.is_enabled) return;
    throw_sql_error(statement_.action == kCreate ? sqlstate::kSyntaxError
                                                 : sqlstate::kObjectNotInPrerequisiteState,
                    "an enabled subscription needs a slot name");
  }

  std::optional<std::string> take_choice(const char* name,
                                         std::initializer_list<std::string_view> choices) {
    std::optional<std::string> value = options_.take_text(name);
    if (!value || std::ranges::count(choices, *value) > 0) return value;
    throw_formatted_error(sqlstate::kInvalidParameterValue, R"(unrecognized {} value: "{}")", name,
                          *value);
  }

  void set_skipped_position() {
    const std::string text = options_.take_text("lsn").value_or("none");
    check_options();
    subscription_.skipped_position = text == "none" ? LogPosition{} : parse_lsn(text);
    const LogPosition progress = read_progress(access_, subscription_.id);
    if (text == "none" || subscription_.skipped_position >= progress) return;
    throw_formatted_error(sqlstate::kInvalidParameterValue,
                          "skip WAL location (LSN {}) must be greater than origin LSN {}", text,
                          format_lsn(progress));
  }

  void change_publications() {
    std::vector<std::string>& names = subscription_.publications;
    if (statement_.action == kReplace) names.clear();
    for (const std::string& name : statement_.publications) {
      editor_.get_access().check_interrupts();
      const bool was_present = std::erase(names, name) > 0;
      if (was_present != (statement_.action == kRemove)) {
        throw_formatted_error(
            was_present ? sqlstate::kDuplicateObject : sqlstate::kInvalidObjectDefinition,
            R"(publication "{}" is {} in subscription "{}")", name, was_present ? "already" : "not",
            subscription_.name);
      }
      if (!was_present) names.push_back(name);
    }
    if (!names.empty()) return;
    throw_sql_error(sqlstate::kInvalidObjectDefinition,
                    "cannot drop all the publications from a subscription");
  }

  void refresh_tables(bool copies_data) {
    check_options();
    const auto [missing_names, table_names] = call_publisher([](Publisher& publisher) {
      return std::pair(publisher.list_missing_publications(), publisher.list_tables());
    });
    for (const std::string& name : missing_names)
      send_warning(fmt::format("publication \"{}\" does not exist on the publisher", name));
    auto& ids = subscription_.progress_ids_by_table_id;
    auto old_ids = std::exchange(ids, {});
    for (const auto& [schema, name] : table_names) {
      const TablePtr table = editor_.open_reader().get_table({schema, name});
      if (!is_publishable(*table)) throw_wrong_kind(name, RelationKind::kTable);
      if (ids.insert(old_ids.extract(table->id)).inserted) continue;
      ids[table->id] = access_.get_writer().allocate_id();
      if (!copies_data) store_progress(access_, ids[table->id], kUncopiedTablePosition);
    }
    for (const auto& [table_id, id] : old_ids) store_progress(access_, id, {});
  }

  // A publication has no sequences before PostgreSQL 19, so they are matched by name.
  void refresh_sequences() {
    std::map<QualifiedName, ObjectId> ids_by_name;
    std::set<QualifiedName> names;
    for (const SequencePtr& sequence : editor_.open_reader().list_sequences()) {
      if (sequence->owner_table_id != kNoObject && !has_subscribed_rows(sequence->owner_table_id))
        continue;
      ids_by_name[*names.emplace(sequence->schema, sequence->name).first] = sequence->id;
    }
    for (const auto& [name, position] :
         call_publisher([names](Publisher& publisher) { return publisher.read_sequences(names); }))
      set_sequence_position(ids_by_name.at(name), position.value, position.is_called, context_);
  }

  bool has_subscribed_rows(ObjectId table_id) const {
    CatalogReader catalog(context_, ReadMode::kLatest);
    const std::vector<TablePtr> tables = list_hierarchy(catalog.find_table(table_id), catalog);
    // A publication lists no table that has no partition yet, or none left.
    return std::ranges::all_of(tables, &TableDefinition::is_partitioned) ||
           std::ranges::any_of(tables, [this](const TablePtr& table) {
             return subscription_.progress_ids_by_table_id.contains(table->id);
           });
  }

  void send_warning(std::string message) const {
    context_.session.send_notice("WARNING", {sqlstate::kWarning, std::move(message)});
  }

  CatalogEditor& editor_;
  SubscriptionDefinition& subscription_;
  const ast::ChangeSubscription& statement_;
  ExecutionContext& context_ = editor_.get_context();
  DataAccess& access_ = editor_.get_access();
  std::shared_ptr<SubscriptionHost> host_ = context_.session.get_node_services().subscription_host;
  ReplicationOptions options_{statement_.options};
};

}  // namespace

void change_subscription(CatalogEditor& editor, const ast::ChangeSubscription& statement) {
  if (editor.get_context().distribution != nullptr) throw_not_distributable(statement.command_tag);
  if (!is_administrator(editor.get_context())) {
    throw_formatted_error(sqlstate::kInsufficientPrivilege, "must be superuser to execute {}",
                          statement.command_tag);
  }
  Subscriptions subscriptions = lock_subscriptions(editor.get_access(), LockMode::kForUpdate);
  const auto find_subscription = [&](const std::string& name) {
    return std::ranges::find(subscriptions, name, &SubscriptionDefinition::name);
  };
  if (statement.action == kCreate || statement.action == kRename) {
    const std::string& name = statement.action == kCreate ? statement.names[0] : statement.text;
    if (find_subscription(name) != subscriptions.end())
      throw_formatted_error(sqlstate::kDuplicateObject, "subscription \"{}\" already exists", name);
  }
  if (statement.action == kCreate) subscriptions.push_back({.name = statement.names[0]});
  const auto subscription = find_subscription(statement.names[0]);
  if (subscription == subscriptions.end()) {
    const std::string message =
        fmt::format("subscription \"{}\" does not exist", statement.names[0]);
    if (!statement.if_exists) throw_sql_error(sqlstate::kUndefinedObject, message);
    return editor.send_notice(message + ", skipping");
  }
  SubscriptionEditor(editor, *subscription, statement).apply_statement();
  if (statement.action == kRefreshSequences || statement.action == kSetOwner) return;
  if (statement.action != kComment) ++subscription->version;
  if (statement.action == kDrop) subscriptions.erase(subscription);
  store_subscriptions(editor.get_access(), subscriptions);
}

}  // namespace holdfast::sql
