SELECT format_type('bit'::regtype, -1), format_type('bit[]'::regtype, -1), format_type('bit'::regtype, 3), format_type('bit'::regtype, NULL)
SELECT B'101'::"bit", '{101}'::"bit"[]
