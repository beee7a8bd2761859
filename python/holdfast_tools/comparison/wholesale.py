"""Decision-support queries over a wholesaler's sales, of the kinds that TPC-H has."""

from holdfast_tools.comparison.measurement import Comparison
from holdfast_tools.comparison.parcels import make_skewed, make_uniform

REVENUE = "price * (1 - rebate)"
QUERIES = {
    "price summary": f"""SELECT is_returned, mode, sum(quantity), sum(price), sum({REVENUE}),
        sum({REVENUE} * (1 + tax)), avg(quantity), avg(price), avg(rebate), count(*) FROM items
        WHERE shipped_on <= date '2031-12-01' - interval '90 days' GROUP BY 1, 2 ORDER BY 1, 2""",
    "cheapest vendor": """SELECT v.balance, v.name, c.name, a.id FROM articles a, vendors v,
        offers o, countries c WHERE a.id = o.article_id AND v.id = o.vendor_id AND size = 15
        AND material LIKE '%steel' AND v.country_id = c.id AND region = 'north'
        AND cost = (SELECT min(cost) FROM offers, vendors, countries WHERE article_id = a.id
            AND vendors.id = vendor_id AND country_id = countries.id AND region = 'north')
        ORDER BY 1 DESC, 3, 2, 4 LIMIT 100""",
    "unshipped sales": f"""SELECT s.id, sum({REVENUE}), sold_on FROM clients c, sales s, items
        WHERE sector = 'retail' AND c.id = client_id AND sale_id = s.id AND sold_on < '2028-03-15'
        AND shipped_on > '2028-03-15' GROUP BY 1, 3 ORDER BY 2 DESC, 1 LIMIT 10""",
    "late sales": """SELECT urgency, count(*) FROM sales s WHERE sold_on >= '2027-07-01'
        AND sold_on < date '2027-07-01' + interval '3 months'
        AND EXISTS (SELECT FROM items WHERE sale_id = s.id AND due_on < arrived_on)
        GROUP BY 1 ORDER BY 1""",
    "local revenue": f"""SELECT n.name, sum({REVENUE}) FROM clients c, sales s, items, vendors v,
        countries n WHERE c.id = client_id AND sale_id = s.id AND vendor_id = v.id
        AND c.country_id = v.country_id AND v.country_id = n.id AND region = 'east'
        AND sold_on >= '2027-01-01' AND sold_on < '2028-01-01' GROUP BY 1 ORDER BY 2 DESC""",
    "rebates": """SELECT sum(price * rebate) FROM items WHERE shipped_on >= '2027-01-01'
        AND shipped_on < '2028-01-01' AND rebate BETWEEN 0.06 - 0.01 AND 0.06 + 0.01
        AND quantity < 24""",
    "trade of two countries": f"""SELECT a.name, b.name, extract(year FROM shipped_on),
        sum({REVENUE}) FROM vendors v, items, sales s, clients c, countries a, countries b
        WHERE v.id = vendor_id AND s.id = sale_id AND c.id = client_id AND v.country_id = a.id
        AND c.country_id = b.id AND ((a.name = 'Country 3' AND b.name = 'Country 8')
            OR (a.name = 'Country 8' AND b.name = 'Country 3'))
        AND shipped_on BETWEEN '2028-01-01' AND '2029-12-31' GROUP BY 1, 2, 3 ORDER BY 1, 2, 3""",
    "market share": f"""SELECT extract(year FROM sold_on),
        sum(CASE WHEN b.name = 'Country 2' THEN {REVENUE} ELSE 0 END) / sum({REVENUE})
        FROM articles p, vendors v, items, sales s, clients c, countries a, countries b
        WHERE p.id = article_id AND v.id = vendor_id AND sale_id = s.id AND client_id = c.id
        AND c.country_id = a.id AND a.region = 'west' AND v.country_id = b.id
        AND sold_on BETWEEN '2028-01-01' AND '2029-12-31' AND material = 'grade 7 steel'
        GROUP BY 1 ORDER BY 1""",
    "profit": f"""SELECT n.name, extract(year FROM sold_on), sum({REVENUE} - cost * quantity)
        FROM articles a, vendors v, items i, offers o, sales s, countries n
        WHERE v.id = i.vendor_id AND o.vendor_id = i.vendor_id AND o.article_id = i.article_id
        AND a.id = i.article_id AND s.id = sale_id AND country_id = n.id AND a.name LIKE '%ab%'
        GROUP BY 1, 2 ORDER BY 1, 2 DESC""",
    "returns": f"""SELECT c.id, c.name, sum({REVENUE}), balance, n.name, phone
        FROM clients c, sales s, items, countries n WHERE c.id = client_id AND sale_id = s.id
        AND sold_on >= '2026-10-01' AND sold_on < '2027-01-01' AND is_returned
        AND country_id = n.id GROUP BY 1, 2, 4, 5, 6 ORDER BY 3 DESC, 1 LIMIT 20""",
    "valuable stock": """SELECT article_id, sum(cost * stock) FROM offers, vendors v
        WHERE vendor_id = v.id AND country_id = 7 GROUP BY 1 HAVING sum(cost * stock) >
        (SELECT sum(cost * stock) * 0.0003 FROM offers, vendors v
            WHERE vendor_id = v.id AND country_id = 7) ORDER BY 2 DESC, 1""",
    "shipping modes": """SELECT mode, sum(CASE WHEN urgency = 'U1' OR urgency = 'U2' THEN 1 ELSE 0
        END), count(*) FILTER (WHERE urgency <> 'U1') FROM sales s, items WHERE s.id = sale_id
        AND mode IN ('rail', 'ship') AND due_on < arrived_on AND shipped_on < due_on
        AND arrived_on >= '2027-01-01' AND arrived_on < '2028-01-01' GROUP BY 1 ORDER BY 1""",
    "sales for each client": """SELECT sale_count, count(*) FROM (SELECT count(s.id) AS sale_count
        FROM clients c LEFT JOIN sales s ON c.id = client_id AND remark NOT LIKE '%ab%cd%'
        GROUP BY c.id) counts GROUP BY 1 ORDER BY 2 DESC, 1 DESC""",
    "promotion": f"""SELECT 100.00 * sum(CASE WHEN material LIKE 'grade 1%' THEN {REVENUE}
        ELSE 0 END) / sum({REVENUE}) FROM items, articles a WHERE article_id = a.id
        AND shipped_on >= '2028-09-01' AND shipped_on < '2028-10-01'""",
    "best vendor": f"""WITH totals AS (SELECT vendor_id, sum({REVENUE}) AS total FROM items
        WHERE shipped_on >= '2029-01-01' AND shipped_on < '2029-04-01' GROUP BY 1)
        SELECT id, name, total FROM vendors, totals WHERE id = vendor_id
        AND total = (SELECT max(total) FROM totals) ORDER BY 1""",
    "vendors for each kind": """SELECT brand, material, size, count(DISTINCT vendor_id)
        FROM offers, articles a WHERE a.id = article_id AND brand <> 'Brand 4'
        AND material NOT LIKE 'grade 2%' AND size IN (49, 14, 23, 45, 19, 3, 36, 9)
        AND vendor_id NOT IN (SELECT id FROM vendors WHERE name LIKE '%77%')
        GROUP BY 1, 2, 3 ORDER BY 4 DESC, 1, 2, 3""",
    "small quantities": """SELECT sum(price) / 7.0 FROM items, articles a WHERE a.id = article_id
        AND brand = 'Brand 23' AND size = 9
        AND quantity < (SELECT 0.2 * avg(quantity) FROM items WHERE article_id = a.id)""",
    "large sales": """SELECT c.name, s.id, sold_on, sum(quantity) FROM clients c, sales s, items
        WHERE s.id IN (SELECT sale_id FROM items GROUP BY 1 HAVING sum(quantity) > 185)
        AND c.id = client_id AND s.id = sale_id GROUP BY 1, 2, 3 ORDER BY 4 DESC, 2 LIMIT 100""",
    "alternative filters": f"""SELECT sum({REVENUE}) FROM items, articles a
        WHERE (a.id = article_id AND brand = 'Brand 12' AND quantity BETWEEN 1 AND 11
            AND size BETWEEN 1 AND 5 AND mode IN ('air', 'road'))
        OR (a.id = article_id AND brand = 'Brand 23' AND quantity BETWEEN 10 AND 20
            AND size BETWEEN 1 AND 10 AND mode IN ('air', 'road'))""",
    "excess stock": """SELECT name FROM vendors WHERE country_id = 4 AND id IN (SELECT vendor_id
        FROM offers o WHERE article_id IN (SELECT id FROM articles WHERE name LIKE 'f%')
        AND stock > (SELECT 0.5 * sum(quantity) FROM items WHERE article_id = o.article_id
            AND vendor_id = o.vendor_id AND shipped_on >= '2027-01-01'
            AND shipped_on < '2028-01-01')) ORDER BY 1""",
    "only late vendor": """SELECT name, count(*) FROM vendors v, items i, sales s
        WHERE v.id = i.vendor_id AND s.id = i.sale_id AND urgency <> 'U3'
        AND i.arrived_on > i.due_on AND country_id = 20
        AND EXISTS (SELECT FROM items WHERE sale_id = i.sale_id AND vendor_id <> i.vendor_id)
        AND NOT EXISTS (SELECT FROM items WHERE sale_id = i.sale_id AND vendor_id <> i.vendor_id
            AND arrived_on > due_on) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100""",
    "idle clients": """SELECT substring(phone FROM 1 FOR 2), count(*), sum(balance) FROM clients c
        WHERE substring(phone FROM 1 FOR 2) IN ('13', '31', '23', '29', '30', '18', '17')
        AND balance > (SELECT avg(balance) FROM clients WHERE balance > 0)
        AND NOT EXISTS (SELECT FROM sales WHERE client_id = c.id) GROUP BY 1 ORDER BY 1""",
}


def load_wholesale(comparison: Comparison) -> None:
    vendors, articles, clients, sales = map(comparison.scale_count, (4000, 80_000, 60_000, 500_000))
    sale_date = "date '2025-01-01' + ({} * 7919 % 2400)::int".format
    offering_vendor = f"1 + ({{}} + {{}} * {vendors // 4}) % {vendors}".format
    comparison.load_data(
        "CREATE TABLE countries (id int PRIMARY KEY, name varchar(25), region varchar(25))",
        """CREATE TABLE vendors (id int PRIMARY KEY, name varchar(25), country_id int,
            balance numeric(15,2))""",
        """CREATE TABLE articles (id int PRIMARY KEY, name text, brand char(10),
            material varchar(25), size int)""",
        """CREATE TABLE offers (article_id int, vendor_id int, stock int, cost numeric(15,2),
            remark text, PRIMARY KEY (article_id, vendor_id))""",
        """CREATE TABLE clients (id int PRIMARY KEY, name varchar(25), country_id int,
            phone char(15), balance numeric(15,2), sector char(10))""",
        """CREATE TABLE sales (id bigint PRIMARY KEY, client_id int, sold_on date, urgency char(15),
            remark text)""",
        """CREATE TABLE items (sale_id bigint, position int, article_id int, vendor_id int,
            quantity numeric(15,2), price numeric(15,2), rebate numeric(15,2), tax numeric(15,2),
            is_returned bool, shipped_on date, due_on date, arrived_on date, mode char(10),
            remark text, PRIMARY KEY (sale_id, position))""",
        """INSERT INTO countries SELECT n, 'Country ' || n,
            ('{north,south,east,west,center}'::text[])[1 + n % 5] FROM generate_series(0, 24) n""",
        f"""INSERT INTO vendors SELECT n, 'Vendor ' || n, {make_uniform(31, 25)},
            {make_uniform(37, 1_000_000)} * 0.01 FROM generate_series(1::bigint, {vendors}) n""",
        f"""INSERT INTO articles SELECT n, md5(n::text), 'Brand ' || {make_uniform(41, 25)},
            'grade ' || {make_uniform(4003, 30)} || ' '
                || ('{{steel,tin,zinc,oak,glass}}'::text[])[1 + n % 5],
            1 + {make_uniform(50021, 50)} FROM generate_series(1::bigint, {articles}) n""",
        f"""INSERT INTO offers SELECT 1 + n / 4, {offering_vendor("1 + n / 4", "n % 4")},
            {make_uniform(53, 10_000)}, {make_uniform(6007, 100_000)} * 0.01,
            repeat(md5(n::text), 3) FROM generate_series(0::bigint, {4 * articles - 1}) n""",
        f"""INSERT INTO clients SELECT n, 'Client ' || n, {make_uniform(61, 25)},
            10 + n % 25 || '-' || n * 7919, {make_uniform(67, 1_000_000)} * 0.01 - 999,
            ('{{retail,farming,mining,health,energy}}'::text[])[1 + {make_uniform(7001, 5)}]
            FROM generate_series(1::bigint, {clients}) n""",
        f"""INSERT INTO sales SELECT n, {make_skewed(7368787, clients)}, {sale_date("n")},
            'U' || {make_uniform(73, 5)}, md5(n::text)
            FROM generate_series(1::bigint, {sales}) n""",
        f"""INSERT INTO items SELECT n / 4, n % 4, article, {offering_vendor("article", "n % 4")},
            1 + {make_uniform(79, 50)}, 900 + {make_uniform(8009, 1_000_000)} * 0.09,
            {make_uniform(90001, 11)} * 0.01, n % 9 * 0.01, {make_uniform(97, 4)} = 0,
            day + delay, day + 30 + (n % 61)::int, day + delay + 1 + (n % 29)::int,
            ('{{air,rail,ship,road,mail,pipe,hand}}'::text[])[1 + {make_uniform(350377, 7)}],
            left(md5(n::text), 26) FROM (SELECT n, 1 + {make_uniform(2750159, articles)} AS article,
                {sale_date("n / 4")} AS day, 1 + {make_uniform(101, 120)}::int AS delay
                FROM generate_series(4::bigint, {4 * sales + 3}) n) numbers""",
        "CREATE INDEX ON offers (vendor_id)",
        "CREATE INDEX ON sales (client_id)",
        "CREATE INDEX ON sales (sold_on)",
        "CREATE INDEX ON items (article_id, vendor_id)",
        "CREATE INDEX ON items (shipped_on)",
    )


def compare_wholesale(comparison: Comparison) -> None:
    load_wholesale(comparison)
    comparison.compare_queries(QUERIES)
