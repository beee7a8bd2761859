#include "common/numbered_fields.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <chrono>

namespace holdfast {
namespace {

enum class TravelClass : std::uint8_t { kSecond, kFirst };

struct OldSeat {
  std::int16_t car = 0;
  std::string name;

  bool operator==(const OldSeat&) const = default;
};

// OldSeat in a later release.
struct Seat {
  bool is_bookable = true;
  std::string name;
  std::int16_t car = 0;

  bool operator==(const Seat&) const = default;
};

struct Train {
  std::vector<Seat> seats;
  std::optional<std::string> note;
  std::map<std::string, std::vector<std::uint32_t>> fares;
  std::set<TravelClass> classes;
  std::variant<std::monostate, std::int64_t, Seat> reservation;
  std::chrono::minutes delay{};

  bool operator==(const Train&) const = default;
};

struct TreeNode {
  std::shared_ptr<const TreeNode> child;
};

}  // namespace

template <>
constexpr std::tuple kNumberedFields<OldSeat>{Field{1, &OldSeat::car}, Field{2, &OldSeat::name}};
template <>
constexpr std::tuple kNumberedFields<Seat>{Field{1, &Seat::car}, Field{2, &Seat::name},
                                           Field{3, &Seat::is_bookable}};
template <>
constexpr std::tuple kNumberedFields<Train>{
    Field{1, &Train::seats},   Field{2, &Train::note},        Field{3, &Train::fares},
    Field{4, &Train::classes}, Field{5, &Train::reservation}, Field{6, &Train::delay}};
template <>
constexpr std::tuple kNumberedFields<TreeNode>{Field{1, &TreeNode::child}};

template <>
struct StoredForm<std::chrono::minutes> {
  static std::int64_t convert_to_stored(std::chrono::minutes value) { return value.count(); }
  static std::chrono::minutes convert_from_stored(std::int64_t count) {
    return std::chrono::minutes(count);
  }
};

namespace {

TEST(NumberedFieldsTest, WritesTheProtocolBuffersWireFormat) {
  EXPECT_EQ(absl::BytesToHexString(encode_numbered_fields(Seat{true, "A", -2})), "08031201411801");
  EXPECT_EQ(encode_numbered_fields(Seat{.is_bookable = false}), "");
}

TEST(NumberedFieldsTest, PreservesEmptyAndZeroElements) {
  const Train trains[] = {{},
                          {.seats = {{.is_bookable = false}, {true, "12A", 7}},
                           .note = "",
                           .fares = {{"", {}}, {"child", {0, 4000000000}}},
                           .classes = {TravelClass::kSecond, TravelClass::kFirst},
                           .reservation = std::int64_t{0},
                           .delay = std::chrono::minutes(-3)},
                          {.reservation = Seat{.is_bookable = false}}};
  for (const Train& train : trains) {
    EXPECT_EQ(decode_numbered_fields<Train>(encode_numbered_fields(train)), train);
  }
}

TEST(NumberedFieldsTest, ANewFieldIsZeroInOlderData) {
  EXPECT_EQ(decode_numbered_fields<Seat>(encode_numbered_fields(OldSeat{7, "12A"})),
            (Seat{false, "12A", 7}));
}

TEST(NumberedFieldsTest, EncodesRecursiveTypes) {
  const TreeNode root{std::make_shared<TreeNode>(TreeNode{std::make_shared<TreeNode>()})};
  const auto decoded = decode_numbered_fields<TreeNode>(encode_numbered_fields(root));
  ASSERT_TRUE(decoded.child && decoded.child->child);
  EXPECT_EQ(decoded.child->child->child, nullptr);
}

TEST(NumberedFieldsTest, RejectsInvalidInput) {
  const std::pair<std::string, std::string> cases[] = {
      {"unknown field", "1801"},      {"wrong wire type", "0a00"},  {"out of range", "08808004"},
      {"truncated string", "120541"}, {"truncated varint", "0880"}, {"field number 0", "0001"}};
  for (const auto& [name, hex] : cases) {
    EXPECT_THROW(decode_numbered_fields<OldSeat>(absl::HexStringToBytes(hex)), DecodeError) << name;
  }
  for (const char* variant_hex : {"2a00", "2a022001", "2a0410011001"}) {
    EXPECT_THROW(decode_numbered_fields<Train>(absl::HexStringToBytes(variant_hex)), DecodeError)
        << variant_hex;
  }
}

}  // namespace
}  // namespace holdfast
