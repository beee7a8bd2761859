// The extension unaccent.

#include <absl/container/flat_hash_map.h>
#include <unicode/normalizer2.h>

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

// clang-format off
// For characters whose compatibility decomposition is absent or unsuitable.
constexpr auto kReplacements = std::to_array<Replacement>({
    {U"\u20DD\u20DE\u20DF\u20E0\u20E2\u20E3\u20E4", ""}, {U"↉", " 0/3"}, {U"⅟", " 1/"},
    {U"⅒", " 1/10"}, {U"½", " 1/2"}, {U"⅓", " 1/3"}, {U"¼", " 1/4"}, {U"⅕", " 1/5"},
    {U"⅙", " 1/6"}, {U"⅐", " 1/7"}, {U"⅛", " 1/8"}, {U"⅑", " 1/9"}, {U"⅔", " 2/3"},
    {U"⅖", " 2/5"}, {U"¾", " 3/4"}, {U"⅗", " 3/5"}, {U"⅜", " 3/8"}, {U"⅘", " 4/5"},
    {U"⅚", " 5/6"}, {U"⅝", " 5/8"}, {U"⅞", " 7/8"}, {U"¡", "!"}, {U"ʺ“”‟″〝〞", "\""},
    {U"ʹʻʼʽˈ‘’‛′", "'"}, {U"ŉ", "'n"}, {U"⦅｟", "(("}, {U"©", "(C)"}, {U"℗", "(P)"},
    {U"®", "(R)"}, {U"⦆｠", "))"}, {U"×⁎", "*"}, {U"˖", "+"}, {U"±", "+/-"}, {U"‚、︑﹑､", ","},
    {U"„", ",,"}, {U"\u00AD˗‐‑‒–—―−︱︲﹘", "-"}, {U"￫", "->"}, {U"。︒｡", "."}, {U"÷⁄∕", "/"},
    {U"〇", "0"}, {U"ː", ":"}, {U"˂‹〈︿", "<"}, {U"￩", "<-"}, {U"«≪《︽", "<<"},
    {U"˃›〉﹀", ">"}, {U"»≫》︾", ">>"}, {U"¿", "?"}, {U"Ⱥᴀ", "A"}, {U"㏟", "A/m"}, {U"Ꜳ", "AA"},
    {U"Æᴁ", "AE"}, {U"Ꜵ", "AO"}, {U"Ꜷ", "AU"}, {U"ꜸꜺ", "AV"}, {U"Ꜽ", "AY"}, {U"ƁƂɃʙᴃ", "B"},
    {U"ƇȻᴄꞒ", "C"}, {U"㏆", "C/kg"}, {U"₠", "CE"}, {U"₢", "Cr"}, {U"ÐĐƉƊƋᴅᴆꝹ", "D"},
    {U"ƐɆᴇ", "E"}, {U"ƑꜰꝻ", "F"}, {U"₣", "Fr."}, {U"ƓǤɢʛꞠ", "G"}, {U"ĦʜⱧꞪ", "H"}, {U"ƖƗɪᵻ", "I"},
    {U"Ɉᴊ", "J"}, {U"ƘᴋⱩꝀꝂꝄꞢ", "K"}, {U"ĿŁȽʟᴌⱠⱢꝆꝈ", "L"}, {U"₤", "L."}, {U"Ỻ", "LL"},
    {U"ᴍⱮ", "M"}, {U"ŊƝɴꞐꞤ", "N"}, {U"ØᴏꝊꝌ", "O"}, {U"Œɶ", "OE"}, {U"Ƣ", "OI"}, {U"Ꝏ", "OO"},
    {U"Ƥᴘ℘ⱣꝐꝒꝔ", "P"}, {U"₧", "Pts"}, {U"ꝖꝘ", "Q"}, {U"ɌʀⱤꝶꞦ", "R"}, {U"₹", "Rs"}, {U"℞", "Rx"},
    {U"ⱾꜱꞨ", "S"}, {U"ẞ", "SS"}, {U"ŦƬƮȾᴛꞆ", "T"}, {U"ÞꝤꝦ", "TH"}, {U"₺", "TL"}, {U"Ʉᴜᵾ", "U"},
    {U"ƲᴠỼꝞ", "V"}, {U"㏞", "V/m"}, {U"Ꝡ", "VY"}, {U"ᴡⱲ", "W"}, {U"ƳɎʏỾ", "Y"}, {U"ƵȤᴢⱫⱿ", "Z"},
    {U"⁅〔〘〚︹﹝", "["}, {U"∖", "\\"}, {U"⁆〕〙〛︺﹞", "]"}, {U"˄ˆ", "^"}, {U"ˋ", "`"},
    {U"ᶏẚⱥ", "a"}, {U"ꜳ", "aa"}, {U"æ", "ae"}, {U"ꜵ", "ao"}, {U"ꜷ", "au"}, {U"ꜹꜻ", "av"},
    {U"ꜽ", "ay"}, {U"ƀƃɓᵬᶀ", "b"}, {U"ƈȼɕꞓ", "c"}, {U"ðđƌȡɖɗᵭᶁᶑꝱꝺ", "d"}, {U"ȸ", "db"},
    {U"ʣʥ", "dz"}, {U"ɇɛᶒᶓⱸ", "e"}, {U"ƒᵮᶂꝼ", "f"}, {U"ǥɠɡᶃꞡ", "g"}, {U"ħɦɧⱨ", "h"}, {U"ƕ", "hv"},
    {U"ıɨᶖ", "i"}, {U"ȷɉɟʝ", "j"}, {U"ƙᶄⱪꝁꝃꝅꞣ", "k"}, {U"ŀłƚȴɫɬɭᶅⱡꝇꝉꝲ", "l"}, {U"ỻ", "ll"},
    {U"ʪ", "ls"}, {U"ʫ", "lz"}, {U"ɱᵯᶆꝳ", "m"}, {U"㎧", "m/s"}, {U"ŋƞȵɲɳᵰᶇꝴꞑꞥ", "n"},
    {U"øⱺꝋꝍ", "o"}, {U"œ", "oe"}, {U"ƣ", "oi"}, {U"ꝏ", "oo"}, {U"ƥᵱᵽᶈꝑꝓꝕ", "p"}, {U"㏗", "pH"},
    {U"ĸʠꝗꝙ", "q"}, {U"ȹ", "qp"}, {U"ɍɼɽɾᵲᵳᶉꝵꞧ", "r"}, {U"㎮", "rad/s"}, {U"ȿʂᵴᶊẜẝꞩ", "s"},
    {U"ß", "ss"}, {U"ŧƫƭȶʈᵵⱦꝷꞇ", "t"}, {U"þᵺꝥꝧ", "th"}, {U"ʦ", "ts"}, {U"ʉᶙ", "u"}, {U"ᵫ", "ue"},
    {U"ʋᶌỽⱱⱴꝟ", "v"}, {U"ꝡ", "vy"}, {U"ⱳ", "w"}, {U"ᶍ", "x"}, {U"ƴɏỿ", "y"}, {U"ƶȥɀʐʑᵶᶎⱬ", "z"},
    {U"∣", "|"}, {U"‖∥", "||"}, {U"˜", "~"}, {U"℃", "°C"}, {U"℉", "°F"}, {U"Ё", "Е"}, {U"ё", "е"},
});

// The first and last characters of ranges that stay although they decompose, such as superscripts.
constexpr auto kKeptRanges = std::to_array<std::pair<char32_t, char32_t>>({
    {0xA0, 0xA0}, {0xA8, 0xA8}, {0xAF, 0xAF}, {0xB2, 0xB4}, {0xB8, 0xB9}, {0x2D8, 0x2DB},
    {0x2DD, 0x2DD}, {0x37A, 0x385}, {0x3D3, 0x3D4}, {0x1E9B, 0x1E9B}, {0x1FBD, 0x1FBD},
    {0x1FBF, 0x1FC1}, {0x1FCD, 0x1FCF}, {0x1FDD, 0x1FDF}, {0x1FED, 0x1FEF}, {0x1FFD, 0x200A},
    {0x2017, 0x2017}, {0x202F, 0x202F}, {0x203E, 0x203E}, {0x205F, 0x2070}, {0x2074, 0x207E},
    {0x2080, 0x208E}, {0x20A8, 0x20A8}, {0x2120, 0x2120}, {0x2122, 0x2122}, {0x2260, 0x2260},
    {0x226E, 0x226F}, {0x2460, 0x2473}, {0x24B6, 0x24EA}, {0x3000, 0x3000}, {0x3250, 0x32CF},
    {0x3378, 0x3379}, {0x3382, 0x3382}, {0x338C, 0x338D}, {0x3395, 0x3398}, {0x339B, 0x339B},
    {0x339F, 0x33A6}, {0x33B2, 0x33B2}, {0x33B6, 0x33B6}, {0x33BC, 0x33BC}, {0x33C0, 0x33C1},
    {0x33FF, 0x33FF}, {0xFB29, 0xFB29}, {0xFE33, 0xFE34}, {0xFE49, 0xFE4F}, {0xFFE3, 0xFFE3},
    {0x1D6B9, 0x1D6B9}, {0x1D6DC, 0x1D6E1}, {0x1D6F3, 0x1D6F3}, {0x1D716, 0x1D71B},
    {0x1D72D, 0x1D72D}, {0x1D750, 0x1D755}, {0x1D767, 0x1D767}, {0x1D78A, 0x1D78F},
    {0x1D7A1, 0x1D7A1}, {0x1D7C4, 0x1D7FF}, {0x1F12B, 0x1F190}, {0x1FBF0, 0x1FBF9},
});
// clang-format on

const std::string_view* find_replacement(char32_t character) {
  static const auto kTexts = [] {
    absl::flat_hash_map<char32_t, std::string_view> texts;
    for (const auto& [characters, text] : kReplacements) {
      for (const char32_t source : characters) texts.emplace(source, text);
    }
    return texts;
  }();
  const auto entry = kTexts.find(character);
  return entry != kTexts.end() ? &entry->second : nullptr;
}

bool is_diacritic(char32_t character) { return character >= 0x300 && character <= 0x362; }

// Returns an empty string unless `character` decomposes into ASCII, Greek letters and diacritics.
std::string decompose_character(char32_t character) {
  UErrorCode status = U_ZERO_ERROR;
  icu::UnicodeString parts;
  if (icu::Normalizer2::getNFKDInstance(status)->getDecomposition(static_cast<UChar32>(character),
                                                                  parts) == 0 ||
      std::ranges::any_of(kKeptRanges, [&](const auto& range) {
        return character >= range.first && character <= range.second;
      }))
    return {};
  std::string text;
  for (std::int32_t index = 0; index < parts.length(); ++index) {
    const char16_t part = parts[index];
    if (is_diacritic(part)) continue;
    if (part >= 0x80 && (part < u'Α' || part > u'ω')) return {};
    append_code_point(text, part);
  }
  return text;
}

void append_without_accent(std::string& output, char32_t character) {
  if (is_diacritic(character)) return;
  if (const std::string_view* replacement = find_replacement(character)) {
    output += *replacement;
  } else if (const std::string text = decompose_character(character); !text.empty()) {
    output += text;
  } else {
    append_code_point(output, character);
  }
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
