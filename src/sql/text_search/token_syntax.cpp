#include "sql/text_search/token_syntax.h"

#include <algorithm>

#include "sql/types/ascii.h"
#include "sql/types/unicode.h"
#include "sql/types/utf8.h"

namespace holdfast::sql {
namespace {

using std::string_view;

bool is_alphanumeric(char character) {
  return ascii::is_letter(character) || ascii::is_digit(character);
}

bool starts_with_any(string_view text, string_view characters) {
  return !text.empty() && characters.find(text[0]) != string_view::npos;
}

// Consumes ASCII letters, digits and `symbols`. Returns whether there was one.
bool consume_ascii_name(string_view& text, string_view symbols) {
  return !ascii::consume_while(text, [&](char character) {
            return is_alphanumeric(character) || symbols.find(character) != string_view::npos;
          }).empty();
}

// Consumes the name of an XML element or entity.
bool consume_xml_name(string_view& text) {
  if (text.empty() || !(ascii::is_letter(text[0]) || starts_with_any(text, ":_"))) return false;
  while (consume_ascii_name(text, ":_.-") || measure_word(text) > 0)
    text.remove_prefix(measure_word(text));
  return true;
}

// Consumes `prefix` if digits follow, and those.
bool consume_number_part(string_view& text, string_view prefix) {
  string_view rest = text;
  if (!ascii::consume_prefix(rest, prefix) || ascii::consume_digits(rest).empty()) return false;
  text = rest;
  return true;
}

bool consume_exponent(string_view& text) {
  return std::ranges::any_of(std::array{"e", "E", "e-", "E-", "e+", "E+"},
                             [&](string_view prefix) { return consume_number_part(text, prefix); });
}

// Matches ASCII words with a point, a hyphen or an underscore between each two.
std::size_t measure_dotted_name(string_view text) {
  // A number in scientific notation ends with its exponent.
  if (string_view rest = text; consume_number_part(rest, "") && consume_exponent(rest)) return 0;
  std::size_t size = 0;
  for (string_view rest = text; consume_ascii_name(rest, ""); rest.remove_prefix(1)) {
    size = text.size() - rest.size();
    if (!starts_with_any(rest, ".-_")) break;
  }
  return size;
}

bool starts_file_name(string_view text) {
  return !text.empty() && (is_alphanumeric(text[0]) || text[0] == '_');
}

// Returns the end of the longest path in `text` that continues at `rest`, or 0. `rest` starts a
// component or an extension.
std::size_t find_path_end(string_view text, string_view rest) {
  std::size_t end = 0;
  while (true) {
    if (ascii::consume_prefix(rest, "..")) {
      if (!rest.empty() && rest[0] != '/' && !ascii::is_space(rest[0])) return end;
      end = text.size() - rest.size();
    } else if (starts_with_any(rest, ".~") && rest.substr(1).starts_with('/')) {
      rest.remove_prefix(1);
    } else {
      if (starts_with_any(rest, ".~")) rest.remove_prefix(1);
      if (!starts_file_name(rest)) return end;
      do {
        consume_ascii_name(rest, "_-");
        end = text.size() - rest.size();
      } while (rest.starts_with('.') && starts_file_name(rest.substr(1)) &&
               ascii::consume_character(rest, '.'));
    }
    if (!ascii::consume_character(rest, '/')) return end;
  }
}

// Consumes the attributes of a tag, and its end.
bool consume_tag_end(string_view& text) {
  while (!text.empty()) {
    if (consume_ascii_name(text, "=-_#/:.&?%~ \t\n\v\f\r")) continue;
    if (!starts_with_any(text, "\"'")) return ascii::consume_character(text, '>');
    const char quote = text[0];
    text.remove_prefix(1);
    while (!ascii::consume_character(text, quote)) {
      ascii::consume_character(text, '\\');
      if (text.empty()) return false;
      text.remove_prefix(1);
    }
  }
  return false;
}

}  // namespace

std::size_t measure_word(string_view text) {
  std::size_t size = 0;
  for (string_view rest = text; !rest.empty(); size = text.size() - rest.size()) {
    const char32_t character = read_code_point(rest);
    const bool is_diacritic = size > 0 && is_mark_or_format(character);
    if (!is_diacritic && !is_in_class(character, CharacterClass::kAlphanumeric, Locale::kUnicode))
      break;
  }
  return size;
}

std::size_t measure_host(string_view text) {
  string_view host = text.substr(0, measure_dotted_name(text));
  for (std::size_t offset = 0; (offset = host.find_last_of(".-_")) != string_view::npos;
       host = host.substr(0, offset)) {
    if (host[offset] != '.' || host.size() - offset < 3 ||
        !std::ranges::all_of(host.substr(offset + 1), ascii::is_letter))
      continue;
    string_view rest = text.substr(host.size());
    consume_number_part(rest, ":");
    return text.size() - rest.size();
  }
  return 0;
}

std::size_t measure_url_path(string_view text) {
  const string_view path = ascii::consume_while(text, [](char character) {
    return character > ' ' && character < '\x7F' &&
           string_view("\"<>\\^`{|}").find(character) == string_view::npos;
  });
  return path.size() > 1 && path[0] == '/' ? path.size() : 0;
}

std::size_t measure_email(string_view text) {
  std::size_t user_size = measure_dotted_name(text);
  // A single word may have any letters if it also has a digit.
  if (const string_view word = text.substr(0, measure_word(text));
      user_size > 0 ? word.size() > user_size : !word.empty() && !ascii::is_digit(word[0]))
    user_size = std::ranges::any_of(word, ascii::is_digit) ? word.size() : 0;
  if (user_size == 0 || !text.substr(user_size).starts_with('@')) return 0;
  const std::size_t host_size = measure_host(text.substr(user_size + 1));
  return host_size == 0 ? 0 : user_size + 1 + host_size;
}

std::size_t measure_number(string_view text) {
  string_view rest = text;
  const bool has_sign = starts_with_any(rest, "+-");
  if (!consume_number_part(rest, rest.substr(0, has_sign ? 1 : 0))) return 0;
  int point_count = 0;
  while (consume_number_part(rest, ".")) ++point_count;
  if (point_count > 1) return has_sign ? 0 : text.size() - rest.size();
  const bool is_plain_integer = !consume_exponent(rest) && point_count == 0 && !has_sign;
  const std::size_t size = text.size() - rest.size();
  // Such digits can start a word or a path.
  return is_plain_integer && (measure_word(text) > size || measure_file_path(text) > 0) ? 0 : size;
}

std::size_t measure_file_path(string_view text) {
  const string_view word = text.substr(0, measure_word(text));
  string_view rest = text.substr(word.size());
  if (word.empty()) {
    if (ascii::consume_character(rest, '/')) return find_path_end(text, rest);
    const bool is_start = rest.starts_with('~') || rest.starts_with("..") || rest.starts_with("./");
    return is_start ? find_path_end(text, rest) : 0;
  }
  if (!std::ranges::all_of(word, ascii::is_letter) && std::ranges::none_of(word, ascii::is_digit))
    return 0;
  const bool has_extension = !std::ranges::all_of(word, ascii::is_digit) && rest.starts_with('.') &&
                             starts_file_name(rest.substr(1));
  return has_extension || rest.starts_with('/') ? find_path_end(text, rest.substr(1)) : 0;
}

std::size_t measure_tag(string_view text) {
  string_view rest = text;
  if (!ascii::consume_character(rest, '<')) return 0;
  if (ascii::consume_prefix(rest, "!--")) {
    const std::size_t offset = rest.find("-->");
    return offset == string_view::npos ? 0 : text.size() - rest.size() + offset + 3;
  }
  if (!ascii::consume_prefix(rest, "?x") && !ascii::consume_prefix(rest, "!D") &&
      !ascii::consume_prefix(rest, "!d")) {
    if (ascii::consume_character(rest, '/') && (rest.empty() || !ascii::is_letter(rest[0])))
      return 0;
    if (!consume_xml_name(rest) || rest.empty() ||
        !(rest[0] == '>' || rest.starts_with("/>") || ascii::is_space(rest[0])))
      return 0;
  }
  return consume_tag_end(rest) ? text.size() - rest.size() : 0;
}

std::size_t measure_entity_or_scheme(string_view text) {
  string_view rest = text;
  bool has_name = false;
  if (ascii::consume_prefix(rest, "&#x") || ascii::consume_prefix(rest, "&#X")) {
    has_name = !ascii::consume_while(rest, [](char digit) {
                  return ascii::get_hex_value(digit) >= 0;
                }).empty();
  } else if (ascii::consume_character(rest, '&')) {
    has_name = consume_number_part(rest, "#") || consume_xml_name(rest);
  } else {
    has_name = !ascii::consume_while(rest, ascii::is_letter).empty();
  }
  return has_name && ascii::consume_prefix(rest, text[0] == '&' ? ";" : "://")
             ? text.size() - rest.size()
             : 0;
}

std::size_t measure_separator(string_view text) {
  string_view rest = text;
  do {
    read_code_point(rest);
  } while (!rest.empty() && !starts_with_any(rest, "<-+&/") &&
           measure_word(get_character_prefix(rest, 1)) == 0);
  return text.size() - rest.size();
}

}  // namespace holdfast::sql
