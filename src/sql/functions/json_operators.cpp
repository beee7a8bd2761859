// Operators and functions that read or edit json and jsonb.
#include <algorithm>
#include <map>
#include <set>

#include "common/fiber.h"
#include "sql/functions/builtin_functions.h"
#include "sql/types/ascii.h"
#include "sql/types/json.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;
using std::string_view;
using OptionalJson = std::optional<string_view>;

constexpr auto kKindNames =
    std::to_array<string_view>({"null", "string", "number", "boolean", "array", "object"});

string_view get_document(const Value& value) { return ascii::trim_spaces(value.get_string()); }
string_view get_kind_name(string_view json) {
  return kKindNames.at(static_cast<std::size_t>(get_json_kind(json)));
}
bool is_array(string_view json) { return get_json_kind(json) == JsonKind::kArray; }
bool is_object(string_view json) { return get_json_kind(json) == JsonKind::kObject; }

void require_kind(string_view json, bool is_expected_kind, string_view expected) {
  if (is_expected_kind) return;
  throw_formatted_error(sqlstate::kInvalidParameterValue,
                        "expected a JSON {}, but found a value of type {}", expected,
                        get_kind_name(json));
}

// Returns `json` as a value of `type`. As text, a string is unquoted and null is NULL.
Value convert_member(OptionalJson json, TypeId type) {
  if (!json || (type == kText && *json == "null")) return {};
  if (type == kText && json->front() == '"') return Value::from_string(decode_json_string(*json));
  return Value::from_string(*json);
}

bool has_key(const JsonMember& member, string_view key) {
  const string_view name = member.key.substr(1, member.key.size() - 2);
  return std::ranges::count(name, '\\') == 0 ? name == key : decode_json_string(member.key) == key;
}

OptionalJson find_field(string_view json, string_view key) {
  OptionalJson field;  // In json, the last of repeated keys counts.
  if (!is_object(json)) return field;
  for (JsonIterator iterator(json); const auto member = iterator.read_next();) {
    if (has_key(*member, key)) field = member->value;
  }
  return field;
}

// A negative `index` counts from the end.
OptionalJson find_element(string_view json, std::int64_t index) {
  if (!is_array(json)) return std::nullopt;
  if (index < 0) index += count_json_members(json);
  for (JsonIterator iterator(json); const auto member = iterator.read_next();) {
    if (index-- == 0) return member->value;
  }
  return std::nullopt;
}

// Like strtol, which PostgreSQL uses, this accepts leading spaces and a plus sign.
std::optional<std::int32_t> parse_path_index(string_view step) {
  ascii::skip_spaces(step);
  if (!step.starts_with("+-")) ascii::consume_character(step, '+');
  return ascii::parse_number<std::int32_t>(step);
}

// Of repeated keys in json, the last one under which the rest of `path` exists counts.
OptionalJson find_descendant(string_view json, Arguments path) {
  if (path.empty()) return json;
  check_stack_depth();
  const string_view step = path.front().get_string();
  OptionalJson result;
  if (is_array(json)) {
    const auto index = parse_path_index(step);
    const OptionalJson element = index ? find_element(json, *index) : std::nullopt;
    if (element) result = find_descendant(*element, path.subspan(1));
  } else if (is_object(json)) {
    for (JsonIterator iterator(json); const auto member = iterator.read_next();) {
      if (!has_key(*member, step)) continue;
      if (const OptionalJson match = find_descendant(member->value, path.subspan(1)))
        result = match;
    }
  }
  return result;
}

Value extract_path(const Value& document, Arguments path, const CallContext& context) {
  if (std::ranges::any_of(path, &Value::is_null)) return {};
  return convert_member(find_descendant(get_document(document), path), context.result_type);
}

// Returns a text that is equal for equal jsonb scalars.
std::string get_scalar_key(string_view json) {
  if (get_json_kind(json) != JsonKind::kNumber || json.find('.') == string_view::npos)
    return std::string(json);
  json = json.substr(0, json.find_last_not_of('0') + 1);
  return std::string(json.substr(0, json.size() - (json.ends_with('.') ? 1 : 0)));
}

bool contains_nested(string_view outer, string_view inner, const CallContext& context) {
  check_stack_depth();
  if (get_json_kind(outer) != get_json_kind(inner)) return false;
  if (!is_json_container(outer))
    return outer == inner || get_scalar_key(outer) == get_scalar_key(inner);
  context.check_interrupts();
  if (is_object(outer)) {
    // Both objects have their keys in the same order.
    JsonIterator fields(outer);
    for (JsonIterator iterator(inner); const auto member = iterator.read_next();) {
      std::optional<JsonMember> field = fields.read_next();
      while (field && field->key != member->key) field = fields.read_next();
      if (!field || !contains_nested(field->value, member->value, context)) return false;
    }
    return true;
  }
  // Indexes scalar elements by value. Nested containers share the empty key.
  const auto get_key = [](const JsonMember& member) {
    return is_json_container(member.value) ? std::string() : get_scalar_key(member.value);
  };
  std::multimap<std::string, string_view> members;
  for (JsonIterator iterator(outer); const auto member = iterator.read_next();) {
    check_value_size(members.size() * sizeof(Value));
    members.emplace(get_key(*member), member->value);
  }
  for (JsonIterator iterator(inner); const auto member = iterator.read_next();) {
    const auto [begin, end] = members.equal_range(get_key(*member));
    if (std::none_of(begin, end, [&](const auto& entry) {
          return contains_nested(entry.second, member->value, context);
        })) {
      return false;
    }
  }
  return true;
}

std::string wrap_in_array(string_view json) {
  return is_array(json) ? std::string(json) : fmt::format("[{}]", json);
}

bool contains_document(string_view outer, string_view inner, const CallContext& context) {
  const bool is_element_test = is_array(outer) && !is_json_container(inner);
  return contains_nested(outer, is_element_test ? string_view(wrap_in_array(inner)) : inner,
                         context);
}

// Returns the text that the operators ? and - compare: a key or a string element.
std::optional<std::string> get_member_name(const JsonMember& member) {
  const string_view name = member.key.empty() ? member.value : member.key;
  return name.front() == '"' ? std::optional(decode_json_string(name)) : std::nullopt;
}

// Returns the names in the second argument, which is text or text[].
std::set<std::string> get_names(const Value& names) {
  std::set<std::string> result;
  for (const Value& name :
       names.get_kind() == Value::Kind::kList ? names.get_elements() : Arguments(&names, 1)) {
    if (!name.is_null()) result.emplace(name.get_string());
  }
  return result;
}

template <bool kRequiresAll>
bool has_names(string_view json, const Value& names) {
  std::set<std::string> missing = get_names(names);
  const std::size_t name_count = missing.size();
  const std::string container = is_object(json) ? std::string(json) : wrap_in_array(json);
  for (JsonIterator iterator(container); const auto member = iterator.read_next();) {
    if (const auto name = get_member_name(*member)) missing.erase(*name);
  }
  return kRequiresAll ? missing.empty() : missing.size() < name_count;
}

// Copies `container`, calling `edit` with the writer and each member.
template <typename Editor>
std::string edit_members(string_view container, const Editor& edit) {
  require_kind(container, is_json_container(container), "array or object");
  std::string output;
  JsonWriter writer(output, get_json_kind(container));
  for (JsonIterator iterator(container); const auto member = iterator.read_next();)
    edit(writer, *member);
  writer.finish_container();
  return output;
}

// Replaces `child`, which points into `container`, or deletes it if `replacement` is absent.
std::string replace_child(string_view container, OptionalJson child, OptionalJson replacement) {
  return edit_members(container, [&](JsonWriter& writer, const JsonMember& member) {
    if (!child || member.value.data() != child->data()) return writer.append_member(member);
    if (replacement) writer.append_member({member.key, *replacement});
  });
}

std::string concatenate_documents(string_view left, string_view right) {
  const bool are_objects = is_object(left) && is_object(right);
  std::string first = are_objects ? std::string(left) : wrap_in_array(left);
  const std::string second = are_objects ? std::string(right) : wrap_in_array(right);
  if (first.size() == 2 || second.size() == 2) return first.size() == 2 ? second : first;
  first.back() = ',';
  return normalize_jsonb(first.append(second, 1));
}

// Sets the value at the non-empty `path`, or deletes it if `replacement` is absent.
std::string edit_path(string_view json, Arguments path, OptionalJson replacement,
                      bool creates_missing) {
  check_stack_depth();
  if (path[0].is_null()) throw_sql_error(sqlstate::kNullValueNotAllowed, "a path element is null");
  if (!is_json_container(json)) return std::string(json);
  const string_view step = path[0].get_string();
  if (is_array(json) && !parse_path_index(step)) {
    throw_formatted_error(sqlstate::kInvalidTextRepresentation, "path element {} is not an integer",
                          quote_input(step));
  }
  if (const OptionalJson child = find_descendant(json, path.first(1))) {
    if (path.size() == 1) return replace_child(json, child, replacement);
    return replace_child(json, child,
                         edit_path(*child, path.subspan(1), replacement, creates_missing));
  }
  if (path.size() > 1 || !creates_missing) return std::string(json);
  std::string addition;
  JsonWriter writer(addition, get_json_kind(json));
  if (is_object(json)) writer.begin_field(step);
  addition.append(*replacement);
  writer.finish_container();
  return is_array(json) && parse_path_index(step) < 0 ? concatenate_documents(addition, json)
                                                      : concatenate_documents(json, addition);
}

void append_indented(std::string& output, string_view json, std::size_t depth) {
  if (!is_json_container(json)) {
    output += json;
    return;
  }
  constexpr std::size_t kIndentationSize = 4;
  output += json.front();
  string_view separator = "\n";
  for (JsonIterator iterator(json); const auto member = iterator.read_next(); separator = ",\n") {
    output.append(separator).append((depth + 1) * kIndentationSize, ' ');
    if (!member->key.empty()) output.append(member->key).append(": ");
    append_indented(output, member->value, depth + 1);
    check_value_size(output.size());
  }
  output.append("\n").append(depth * kIndentationSize, ' ').push_back(json.back());
}

// The arguments are the document, the path and, for jsonb_set, the value and create_if_missing.
Value edit_document(Arguments arguments, const CallContext&) {
  const string_view json = arguments[0].get_string();
  require_kind(json, is_json_container(json), "array or object");
  const OptionalJson replacement =
      arguments.size() > 2 ? OptionalJson(arguments[2].get_string()) : std::nullopt;
  const bool creates_missing = replacement && (arguments.size() < 4 || arguments[3].get_bool());
  const bool is_empty = json.size() == 2;
  if (arguments[1].get_elements().empty() || (is_empty && !creates_missing)) return arguments[0];
  // Normalizing enforces kMaxJsonDepth.
  return Value::from_string(
      normalize_jsonb(edit_path(json, arguments[1].get_elements(), replacement, creates_missing)));
}

// The arguments are the document, the path, the value and insert_after.
Value insert_member(Arguments arguments, const CallContext& context) {
  const string_view json = arguments[0].get_string();
  const Arguments path = arguments[1].get_elements();
  const OptionalJson sibling = path.empty() || std::ranges::any_of(path, &Value::is_null)
                                   ? std::nullopt
                                   : find_descendant(json, path);
  if (!sibling) return edit_document(arguments.first(3), context);
  const Arguments parent_path = path.first(path.size() - 1);
  if (is_object(*find_descendant(json, parent_path)))
    throw_sql_error(sqlstate::kInvalidParameterValue, "cannot replace existing key");
  const bool is_after = arguments.size() > 3 && arguments[3].get_bool();
  const std::string value(arguments[2].get_string());
  return Value::from_string(normalize_jsonb(
      std::string(json).insert((is_after ? sibling->end() : sibling->begin()) - json.begin(),
                               is_after ? "," + value : value + ",")));
}

// Generates the key if kHasKey, then the value as kValueType unless that is kUnspecified.
template <bool kHasKey, TypeId kValueType>
std::unique_ptr<RowGenerator> generate_members(Arguments arguments, const CallContext&) {
  // The shared pointer keeps an inline string at a fixed address.
  const auto document = std::make_shared<const Value>(arguments[0]);
  const string_view json = get_document(*document);
  require_kind(json, kHasKey ? is_object(json) : is_array(json), kHasKey ? "object" : "array");
  return make_row_generator(
      [document, iterator = JsonIterator(json)](std::span<Value> row) mutable {
        const auto member = iterator.read_next();
        if (member && kHasKey) row.front() = convert_member(member->key, kText);
        if (member && kValueType != kUnspecified)
          row.back() = convert_member(member->value, kValueType);
        return member.has_value();
      });
}

template <TypeId kType>
void add_readers(FunctionBuilder& builder) {
  // Selects the name of the json or the jsonb function.
  const auto get_name = [](string_view json_name, string_view jsonb_name) {
    return kType == kJson ? json_name : jsonb_name;
  };
  for (const TypeId result_type : {kType, kText}) {
    const bool is_text = result_type == kText;
    builder.add_operator(is_text ? "->>" : "->", {kType, kText}, result_type,
                         [](const Value& document, string_view key, const CallContext& context) {
                           return convert_member(find_field(get_document(document), key),
                                                 context.result_type);
                         });
    builder.add_operator(
        is_text ? "->>" : "->", {kType, kInt4}, result_type,
        [](const Value& document, std::int64_t index, const CallContext& context) {
          // PostgreSQL stores a jsonb scalar as an array of one element.
          const string_view json = get_document(document);
          const bool is_self =
              kType == kJsonb && !is_json_container(json) && (index == 0 || index == -1);
          return convert_member(is_self ? json : find_element(json, index), context.result_type);
        });
    builder.add_operator(is_text ? "#>>" : "#>", {kType, kTextArray}, result_type,
                         [](const Value& document, const Value& path, const CallContext& context) {
                           return extract_path(document, path.get_elements(), context);
                         });
    builder
        .add_function(is_text ? get_name("json_extract_path_text", "jsonb_extract_path_text")
                              : get_name("json_extract_path", "jsonb_extract_path"),
                      {kType, kText}, result_type,
                      [](Arguments arguments, const CallContext& context) {
                        return extract_path(arguments[0], arguments.subspan(1), context);
                      })
        .is_variadic = true;
  }
  builder.add_function(get_name("json_typeof", "jsonb_typeof"), {kType}, kText,
                       [](const Value& document) { return get_kind_name(get_document(document)); });
  builder.add_function(get_name("json_array_length", "jsonb_array_length"), {kType}, kInt4,
                       [](const Value& document) {
                         const string_view json = get_document(document);
                         require_kind(json, is_array(json), "array");
                         return count_json_members(json);
                       });
  builder.add_generator(get_name("json_object_keys", "jsonb_object_keys"), {kType}, kText,
                        generate_members<true, kUnspecified>);
  builder
      .add_generator(get_name("json_array_elements", "jsonb_array_elements"), {kType}, kType,
                     generate_members<false, kType>)
      .output_columns = {{"value", kType}};
  builder
      .add_generator(get_name("json_array_elements_text", "jsonb_array_elements_text"), {kType},
                     kText, generate_members<false, kText>)
      .output_columns = {{"value", kText}};
  builder
      .add_generator(get_name("json_each", "jsonb_each"), {kType}, kRecord,
                     generate_members<true, kType>)
      .output_columns = {{"key", kText}, {"value", kType}};
  builder
      .add_generator(get_name("json_each_text", "jsonb_each_text"), {kType}, kRecord,
                     generate_members<true, kText>)
      .output_columns = {{"key", kText}, {"value", kText}};
}

}  // namespace

void add_json_operators(FunctionBuilder& builder) {
  add_readers<kJson>(builder);
  add_readers<kJsonb>(builder);
  builder.add_operator("@>", {kJsonb, kJsonb}, kBool, call_adapted<contains_document>);
  builder.add_operator("<@", {kJsonb, kJsonb}, kBool,
                       call_commuted<call_adapted<contains_document>>);
  builder.add_operator("?", {kJsonb, kText}, kBool, call_adapted<has_names<true>>);
  builder.add_operator("?&", {kJsonb, kTextArray}, kBool, call_adapted<has_names<true>>);
  builder.add_operator("?|", {kJsonb, kTextArray}, kBool, call_adapted<has_names<false>>);
  builder.add_operator("||", {kJsonb, kJsonb}, kJsonb, call_adapted<concatenate_documents>);
  for (const TypeId type : {kText, kTextArray}) {
    builder.add_operator("-", {kJsonb, type}, kJsonb, [](string_view json, const Value& names) {
      return edit_members(
          json, [deleted = get_names(names)](JsonWriter& writer, const JsonMember& member) {
            const auto name = get_member_name(member);
            if (!name || !deleted.contains(*name)) writer.append_member(member);
          });
    });
  }
  builder.add_operator("-", {kJsonb, kInt4}, kJsonb, [](string_view json, std::int64_t index) {
    require_kind(json, is_array(json), "array");
    return replace_child(json, find_element(json, index), std::nullopt);
  });
  builder.add_operator("#-", {kJsonb, kTextArray}, kJsonb, edit_document);
  builder.add_with_optional_parameter("jsonb_set", {kJsonb, kTextArray, kJsonb, kBool}, kJsonb,
                                      edit_document);
  builder.add_with_optional_parameter("jsonb_insert", {kJsonb, kTextArray, kJsonb, kBool}, kJsonb,
                                      insert_member);
  // JDBC applications call these, because ? is their parameter marker.
  builder.add_function("jsonb_exists", {kJsonb, kText}, kBool, call_adapted<has_names<true>>);
  builder.add_function("jsonb_exists_all", {kJsonb, kTextArray}, kBool,
                       call_adapted<has_names<true>>);
  builder.add_function("jsonb_exists_any", {kJsonb, kTextArray}, kBool,
                       call_adapted<has_names<false>>);
  builder.add_function("jsonb_contains", {kJsonb, kJsonb}, kBool, call_adapted<contains_document>);
  builder.add_function("jsonb_contained", {kJsonb, kJsonb}, kBool,
                       call_commuted<call_adapted<contains_document>>);
  builder.add_function("jsonb_concat", {kJsonb, kJsonb}, kJsonb,
                       call_adapted<concatenate_documents>);
  builder.add_function("jsonb_pretty", {kJsonb}, kText, [](string_view json) {
    std::string output;
    append_indented(output, json, 0);
    return output;
  });
}

}  // namespace holdfast::sql
