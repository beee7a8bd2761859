// The extension unaccent.

#include <unicode/normalizer2.h>
#include <unicode/uchar.h>

#include <algorithm>

#include "sql/functions/builtin_functions.h"
#include "sql/functions/large_values.h"
#include "sql/types/utf8.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

struct Replacement {
  std::u32string_view characters;
  std::string_view text;
};

// For characters whose Unicode decomposition is absent or unsuitable.
constexpr auto kReplacements = std::to_array<Replacement>(
    {{U"Æ", "AE"},      {U"æ", "ae"},       {U"ÐĐƉƊ", "D"},  {U"ðđɖɗ", "d"}, {U"Ø", "O"},
     {U"ø", "o"},       {U"Þ", "TH"},       {U"þ", "th"},    {U"ß", "ss"},   {U"ẞ", "SS"},
     {U"Ħ", "H"},       {U"ħ", "h"},        {U"ıɨ", "i"},    {U"Ɨ", "I"},    {U"Ĳ", "IJ"},
     {U"ĳ", "ij"},      {U"ĸ", "q"},        {U"ĿŁ", "L"},    {U"ŀł", "l"},   {U"ŉ", "'n"},
     {U"ŊƝ", "N"},      {U"ŋɲ", "n"},       {U"Œ", "OE"},    {U"œ", "oe"},   {U"Ŧ", "T"},
     {U"ŧ", "t"},       {U"ſ", "s"},        {U"ƒ", "f"},     {U"Ƒ", "F"},    {U"ƀɓ", "b"},
     {U"Ɓ", "B"},       {U"Ɛ", "E"},        {U"ɛ", "e"},     {U"Ƙ", "K"},    {U"ƙ", "k"},
     {U"Ƶ", "Z"},       {U"ƶ", "z"},        {U"Ǥ", "G"},     {U"ǥ", "g"},    {U"Ё", "Е"},
     {U"ё", "е"},       {U"ﬀ", "ff"},       {U"ﬁ", "fi"},    {U"ﬂ", "fl"},   {U"ﬃ", "ffi"},
     {U"ﬄ", "ffl"},     {U"‘’‛′ʹʻʼʽ", "'"}, {U"“”‟ʺ", "\""}, {U"‚", ","},    {U"„", ",,"},
     {U"‐‑‒–—―−", "-"}, {U"…", "..."},      {U"«", "<<"},    {U"»", ">>"},   {U"‹", "<"},
     {U"›", ">"},       {U"¡", "!"},        {U"¿", "?"},     {U"©", "(C)"},  {U"®", "(R)"},
     {U"±", "+/-"},     {U"×", "*"},        {U"÷⁄", "/"},    {U"ª", "a"},    {U"º", "o"},
     {U"¼", " 1/4"},    {U"½", " 1/2"},     {U"¾", " 3/4"}});

bool is_diacritic(char32_t character) { return character >= 0x300 && character <= 0x362; }

void append_without_accent(std::string& output, char32_t character) {
  if (is_diacritic(character)) return;
  for (const auto& [characters, text] : kReplacements) {
    if (characters.find(character) == std::u32string_view::npos) continue;
    output += text;
    return;
  }
  UErrorCode status = U_ZERO_ERROR;
  icu::UnicodeString parts;
  icu::Normalizer2::getNFDInstance(status)->getDecomposition(static_cast<UChar32>(character),
                                                             parts);
  const bool is_latin_or_greek = parts[0] < 0x80 || (parts[0] >= u'Α' && parts[0] <= u'ω');
  append_code_point(output, parts.length() > 1 && is_latin_or_greek && u_isalpha(parts[0]) != 0
                                ? parts[0]
                                : character);
}

Value replace_characters(std::string_view text, const CallContext& context) {
  std::string output;
  while (!text.empty()) {
    const char32_t character = read_code_point(text);
    if (character >= 0x80) context.check_interrupts();
    (character < 0x80 ? append_code_point : append_without_accent)(output, character);
  }
  return Value::from_string(output);
}

Value remove_accents(Arguments arguments, const CallContext& context) {
  return convert_large_bytes<replace_characters>(arguments.back().get_string(), context);
}

}  // namespace

void add_unaccent_functions(FunctionBuilder& builder) {
  builder.add_function("unaccent", {kText}, kText, remove_accents, Volatility::kStable);
  builder.add_function("unaccent", {kRegdictionary, kText}, kText, remove_accents,
                       Volatility::kStable);
}

}  // namespace holdfast::sql
